package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"causeway/internal/base/connlimit"
	"causeway/internal/cluster/config"
	"causeway/internal/control/admin"
	"causeway/internal/control/web"
	"causeway/internal/node/host"
)

type webOptions struct {
	listen, passwordFile, certFile, keyFile string
	allowUsers                              []string
}

func init() {
	register(func(a *app) *cobra.Command {
		var o webOptions
		cmd := &cobra.Command{
			Use: "web", Short: "Serve the live page of any cluster; it shows, and changes nothing", Args: cobra.ExactArgs(0),
			RunE: func(cmd *cobra.Command, _ []string) error { return a.serveWeb(cmd.Context(), o) },
		}
		cmd.Flags().StringVar(&o.listen, "listen", "127.0.0.1:7080", "the page's `address`; off loopback it needs a password and TLS")
		cmd.Flags().StringSliceVar(&o.allowUsers, "allow-user", nil, "`user` to serve with no password, by name or number, besides root and your own")
		cmd.Flags().StringVar(&o.passwordFile, "password-file", "", "`file` that holds the password to ask visitors for")
		cmd.Flags().StringVar(&o.certFile, "tls-cert", "", "serve HTTPS with the certificate in this PEM `file`, such as a credential issued for this host")
		cmd.Flags().StringVar(&o.keyFile, "tls-key", "", "PEM `file` with the certificate's key (default: the certificate's own file)")
		return cmd
	})
}

// renewingClient returns a client of the managers that takes up a renewed credential, until ctx ends.
func (a *app) renewingClient(ctx context.Context, log *slog.Logger) (*admin.Client, error) {
	file, err := config.LoadCluster(a.dir)
	if err != nil {
		return nil, err
	}
	creds, err := file.Admin()
	if err != nil {
		return nil, err
	}
	go host.FollowRenewals(ctx, creds, file.AdminCredential, log, func() {})
	return admin.Dial(creds, file), nil
}

func (a *app) serveWeb(ctx context.Context, o webOptions) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	log, flush := host.OpenLog(a.stderr, slog.LevelInfo, false)
	defer flush()
	c, err := a.renewingClient(ctx, log)
	if err != nil {
		return err
	}
	if !config.IsLoopback(o.listen) && (o.passwordFile == "" || o.certFile == "") {
		return fmt.Errorf("%s is open to other machines: add --password-file and --tls-cert, or listen on 127.0.0.1:PORT", o.listen)
	}
	password, err := readPassword(o.passwordFile)
	if err != nil {
		return err
	}
	if password != "" && len(o.allowUsers) > 0 {
		return errors.New("the password decides who sees the page: give either --password-file or --allow-user")
	}
	restrict, err := host.OnlyUsers(o.allowUsers, log)
	if err != nil {
		return err
	}
	server := &http.Server{
		Handler:           web.Handler(web.Config{Client: c, Password: password}),
		ConnState:         connlimit.HTTP(web.MaxConns),
		ReadHeaderTimeout: 10 * time.Second,
		IdleTimeout:       time.Minute,
		ErrorLog:          slog.NewLogLogger(log.Handler(), slog.LevelWarn),
	}
	scheme, serve := "http", server.Serve
	if o.certFile != "" {
		load := func(*tls.ClientHelloInfo) (*tls.Certificate, error) { // for each handshake, so that a renewal applies
			cert, err := tls.LoadX509KeyPair(o.certFile, cmp.Or(o.keyFile, o.certFile))
			return &cert, err
		}
		if _, err := load(nil); err != nil {
			return fmt.Errorf("%w: check --tls-cert and --tls-key", err)
		}
		server.TLSConfig = &tls.Config{GetCertificate: load}
		scheme, serve = "https", func(l net.Listener) error { return server.ServeTLS(l, "", "") }
	}
	l, err := net.Listen("tcp", o.listen)
	if err != nil {
		return fmt.Errorf("%w: choose another address with --listen", err)
	}
	if password == "" { // or every local user would see what the operator's credential does
		l = restrict(l)
	}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	url := fmt.Sprintf("%s://%s/", scheme, l.Addr())
	go func() { // the output may have stalled
		_ = a.emit(map[string]string{"url": url}, func() { a.printf("The page is at %s\n", url) })
	}()
	if err := serve(l); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func readPassword(path string) (string, error) {
	const shortest = 12
	if path == "" {
		return "", nil
	}
	text, err := os.ReadFile(path)
	if err != nil {
		return "", fmt.Errorf("%w: check --password-file", err)
	}
	password := strings.TrimSpace(string(text))
	if len(password) < shortest {
		return "", fmt.Errorf("the password in %s is too easy to guess: use at least %d characters", path, shortest)
	}
	return password, nil
}
