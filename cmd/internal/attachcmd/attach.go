// Package attachcmd has the flags and output of `causeway attach`, for Linux's program and for that of other systems.
package attachcmd

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"causeway/internal/cluster/config"
	"causeway/internal/cluster/iqn"
	"causeway/internal/node/host"
	"causeway/internal/node/workstation"
)

// New returns the command. dir and asJSON point at the program's global flags.
func New(version string, dir *string, asJSON *bool) *cobra.Command {
	o := workstation.Options{Version: version}
	cmd := &cobra.Command{
		Use:   "attach NAME --listen unix:PATH",
		Short: "Serve a volume on a local NBD socket or iSCSI port, and change gateways unseen",
		Long: "Serve a volume on a workstation's own NBD socket. When a gateway fails, its requests move to\n" +
			"another and the client sees nothing. The socket appears once it is ready.",
		Example: "  causeway attach a --listen unix:a.sock &\n  qemu-img info 'nbd+unix:///a?socket=a.sock'",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			if o.Listen == "" && o.ISCSI == "" {
				return errors.New("say where to serve the volume: add --listen unix:PATH, or --iscsi 127.0.0.1:3260")
			}
			if cmd.Flags().Changed("deadline") && (o.Deadline < time.Second || o.Deadline > 24*time.Hour) {
				return errors.New("--deadline must be between 1s and 24h")
			}
			if o.Cluster, err = config.LoadCluster(*dir); err != nil {
				return err
			}
			go host.ReserveDescriptors()
			log, flush := host.OpenLog(cmd.ErrOrStderr(), slog.LevelWarn, false)
			defer flush()
			o.Volume, o.Log = args[0], log
			o.Ready = func() {
				if err := notifyReady(); err != nil {
					o.Log.Warn("cannot tell systemd that the socket is ready", "err", err)
				}
				go printServing(cmd.OutOrStdout(), o, *asJSON) // the output may have stalled
			}
			return workstation.Attach(cmd.Context(), o)
		},
	}
	cmd.Flags().StringVar(&o.Listen, "listen", "", "`unix:PATH`, or a host and port on loopback")
	cmd.Flags().StringVar(&o.ISCSI, "iscsi", "", "`host:port` on loopback on which to serve iSCSI")
	cmd.Flags().StringSliceVar(&o.AllowUsers, "allow-user", nil, "`user` to serve on a port, by name or number, besides root and your own")
	cmd.Flags().StringVar(&o.Gateway, "gateway", "", "`name` of the first gateway to try (default: any)")
	cmd.Flags().DurationVar(&o.Deadline, "deadline", 0, "how long a request waits for a route before it fails (default: the cluster's deadline)")
	cmd.Flags().BoolVar(&o.Wait, "wait", false, "keep trying while no gateway answers, instead of failing to start")
	return cmd
}

func printServing(out io.Writer, o workstation.Options, asJSON bool) {
	serving := map[string]string{"volume": o.Volume, "listen": o.Listen}
	var places []string
	if o.Listen != "" {
		places = append(places, o.Listen)
	}
	if o.ISCSI != "" {
		serving["iscsi"], serving["iqn"] = o.ISCSI, iqn.Target{Volume: o.Volume}.String()
		places = append(places, "iscsi://"+o.ISCSI+"/"+serving["iqn"]+"/0")
	}
	if asJSON {
		encoder := json.NewEncoder(out)
		encoder.SetEscapeHTML(false)
		_ = encoder.Encode(serving)
		return
	}
	_, _ = fmt.Fprintf(out, "Serving %s on %s. Ctrl-C stops it.\n", o.Volume, strings.Join(places, " and "))
}
