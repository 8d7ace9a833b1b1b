package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"slices"

	"golang.org/x/sys/windows"
	"golang.org/x/sys/windows/svc"
	"golang.org/x/sys/windows/svc/eventlog"
)

// main runs as a service if its command line starts with that word, as install-service.cmd has it.
func main() {
	if len(os.Args) < 2 || os.Args[1] != "service" {
		os.Exit(runUntilSignal())
	}
	os.Args = slices.Delete(os.Args, 1, 2)
	err := svc.Run("", service{}) // a service with a process of its own need not know its name
	if err != nil {
		_, _ = fmt.Fprintln(os.Stderr, "causeway:", err)
		os.Exit(1)
	}
}

type service struct{}

// Execute implements svc.Handler. It asks for no notice of a shutdown: the disk's last writes come after that.
func (service) Execute(_ []string, requests <-chan svc.ChangeRequest, status chan<- svc.Status) (ownCode bool, code uint32) {
	events, err := eventlog.Open("Causeway")
	if err != nil {
		return false, uint32(windows.ERROR_EVENTLOG_CANT_START)
	}
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	ended := make(chan int, 1)
	go func() { ended <- run(ctx, io.Discard, warnings{events}) }()
	status <- svc.Status{State: svc.Running, Accepts: svc.AcceptStop}
	for {
		select {
		case exit := <-ended:
			return exit != 0, uint32(exit)
		case request := <-requests:
			if request.Cmd == svc.Stop {
				status <- svc.Status{State: svc.StopPending, WaitHint: 20_000}
				stop()
			}
		}
	}
}

// warnings makes an event of each line that is logged.
type warnings struct{ log *eventlog.Log }

func (w warnings) Write(line []byte) (int, error) { return len(line), w.log.Warning(1, string(line)) }
