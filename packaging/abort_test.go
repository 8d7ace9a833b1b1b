package packaging

import "testing"

func TestAnAbortBreaksOnlyItsOwnBusyConnection(t *testing.T) {
	const tcp = "7 gateway\n10.0.0.1:4000 10.0.0.2:10809 sk:a1"
	for name, c := range map[string]struct{ record, inflight, cookie, want string }{
		"busy":           {tcp, "0 8", "sk:a1", "break 10.0.0.1:4000\ndisconnect nbd0\n"},
		"idle":           {tcp, "0 0", "sk:a1", "disconnect nbd0\n"},
		"its port taken": {tcp, "0 8", "sk:a12", "disconnect nbd0\n"},
		"not recorded":   {"7 gateway\n", "0 8", "sk:a1", "disconnect nbd0\n"},
		"attach":         {"7 -unix ./socket\n", "0 8", "", "kill causeway-attach@v.service\ndisconnect nbd0\n"},
	} {
		t.Run(name, func(t *testing.T) {
			root := stoppingMachine(t, map[string]string{
				"ss":        `case $1 in *K*) echo "break $3" >>"$ROOT/calls" ;; *) echo "ESTAB ino:1 ` + c.cookie + ` <->" ;; esac`,
				"systemctl": `echo "$1 $4" >>"$ROOT/calls"`,
			})
			script := `echo "$0" >run/causeway/connections/v; echo $1 >sys/block/nbd0/inflight; ./nbd-device abort v; cat calls`
			if got := run(t, root, "sh", "-ec", script, c.record, c.inflight); got != c.want {
				t.Errorf("it did %q, want %q", got, c.want)
			}
		})
	}
}
