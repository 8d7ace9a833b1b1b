package bench

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"causeway/internal/base/words"
	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/testbed/history"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
)

const (
	volumeCalls = 8 // at once, to create or delete
	dialTimeout = 3 * time.Second
	// patience bounds connecting, and each of the steps that follow the load.
	patience = 2 * time.Minute
)

// LoadConfig describes checked load on a cluster that is already running.
type LoadConfig struct {
	Admin    *admin.Client
	Gateways []string    // NBD addresses
	TLS      *tls.Config // nil for plain NBD

	// Load writes only to volumes that it has created itself: Prefix-1 and on.
	Prefix         string
	Size, UnitSize int64
	Striping       admin.Striping
	Copies         int      // 0 takes the cluster's setting
	Writers        []string // with none, the volumes are open
	Private        int      // volumes with one client each
	Shared         int      // volumes with Sharers clients each, on different gateways
	Sharers        int
	Keep           bool // do not delete the volumes

	Mix   []load.Class
	Depth int
	// ClientSkew makes the nth client's rate proportional to n^-ClientSkew.
	ClientSkew float64
	Steps      []LoadStep
	Begin      time.Time        // the first step waits for it
	NextStep   <-chan os.Signal // ends a step early, at the clock's next second
	ByVolume   bool             // fill in StepResult.LongestByVolume
	Mode       history.Mode
	Seed       uint64

	Notef func(format string, args ...any) // progress
}

// LoadStep is a stretch of load. Clients keep their connections from one to the next.
type LoadStep struct {
	Rate     float64 // the clients' mean, in requests a second; 0 keeps Depth in flight
	Duration time.Duration
}

// LoadResult is what the clients saw.
type LoadResult struct {
	Clients       int          `json:"clients"`
	Volumes       int          `json:"volumes"`
	CreateSeconds float64      `json:"create_seconds"`
	FillSeconds   float64      `json:"fill_seconds"`
	Steps         []StepResult `json:"steps"`
	// Verified means that every block was read back, and no answer was wrong.
	Verified bool `json:"verified"`
}

// StepResult is one step's figures, in all and for each second of the clock.
type StepResult struct {
	OfferedIOPS    float64  `json:"offered_iops"`
	ConnectSeconds float64  `json:"connect_seconds"` // 0 after the first step
	Total          Period   `json:"total"`
	Timeline       []Period `json:"timeline"`
	// LongestByVolume has each volume's longest stall in each second of Timeline, in whole milliseconds.
	// In a large cluster it tells the few volumes that a fault touched from the rest.
	LongestByVolume map[string][]int64 `json:"longest_ms_by_volume,omitempty"`
}

// Period holds the requests that ended in a stretch of time.
type Period struct {
	Start       time.Time `json:"start"`
	Seconds     float64   `json:"seconds"`
	Reads       int64     `json:"reads"`
	Writes      int64     `json:"writes"`
	IOPS        float64   `json:"iops"`
	MiBps       float64   `json:"mib_per_s"`
	Errors      int64     `json:"errors"`
	Dropped     int64     `json:"dropped"` // those of the errors whose connection ended
	Hangs       int64     `json:"hangs"`
	FailedDials int64     `json:"failed_dials"`
	LastError   string    `json:"last_error,omitempty"`
	P50         float64   `json:"p50_ms"`
	P99         float64   `json:"p99_ms"`
	P999        float64   `json:"p999_ms"`
	Longest     float64   `json:"longest_ms"`
	// These count successes. LongestRead leaves out reads that overlap a write which their client has in flight.
	LongestRead  float64 `json:"longest_read_ms"`
	LongestWrite float64 `json:"longest_write_ms"`
	// A request waits Unsent behind its client's depth or for a connection, and then Sent.
	Unsent Wait `json:"before_sending"`
	Sent   Wait `json:"after_sending"`
	// Latencies counts successes by the microseconds that they took at most.
	// Unlike percentiles, these add up over periods and hosts.
	Latencies map[int64]int64 `json:"latencies_us"`
}

// Wait is one part of the latency of a Period's requests, failed ones included.
type Wait struct {
	Total   float64 `json:"total_ms"`
	Longest float64 `json:"longest_ms"`
}

func waitOf(w load.Wait) Wait { return Wait{milliseconds(w.Total), milliseconds(w.Longest)} }

func (p Period) String() string {
	return fmt.Sprintf("%.0f IOPS, %.1f MiB/s, p50 %.2f ms, p99 %.1f ms, p99.9 %.1f ms, longest stall %.0f ms, %s"+
		"; longest wait before sending %.0f ms, after %.0f ms",
		p.IOPS, p.MiBps, p.P50, p.P99, p.P999, p.Longest, words.Count(int(p.Errors), "error"),
		p.Unsent.Longest, p.Sent.Longest)
}

func period(run *load.Run, from, to time.Time) Period {
	s := run.Window(from, to)
	p := Period{
		Start: from.UTC(), Seconds: s.Duration.Seconds(), Reads: s.Reads, Writes: s.Writes, IOPS: s.IOPS(), MiBps: s.MiBps(),
		Errors: s.Errors, Dropped: s.Dropped, Hangs: s.Hangs, FailedDials: s.FailedDials, Unsent: waitOf(s.Unsent), Sent: waitOf(s.Sent),
		P50: milliseconds(s.P50), P99: milliseconds(s.P99), P999: milliseconds(s.P999), Longest: milliseconds(s.LongestStall), Latencies: make(map[int64]int64),
		LongestRead: milliseconds(s.Kinds[load.Reads].Longest), LongestWrite: milliseconds(s.Kinds[load.Writes].Longest),
	}
	if s.LastError != nil {
		p.LastError = s.LastError.Error()
	}
	for latency, n := range s.Latencies {
		p.Latencies[latency.Microseconds()+1] += n
	}
	return p
}

func (c LoadConfig) validate() error {
	switch {
	case len(c.Gateways) == 0:
		return errors.New("no gateway was named: give their NBD addresses, such as 10.0.2.1:10809")
	case c.Private < 0 || c.Shared < 0 || c.Private+c.Shared == 0:
		return errors.New("the load needs at least one volume, and no negative number of them")
	case c.Shared > 0 && c.Sharers < 1:
		return errors.New("a shared volume needs at least one client")
	case c.Size < cluster.BlockSize:
		return errors.New("a volume needs at least 4 KiB")
	case !(c.ClientSkew >= 0):
		return errors.New("the clients' skew must not be negative")
	}
	for _, addr := range c.Gateways {
		if _, _, err := net.SplitHostPort(addr); err != nil {
			return fmt.Errorf("a gateway is a host and a port, such as 10.0.2.1:10809: %w", err)
		}
	}
	for _, step := range c.Steps {
		if step.Duration < time.Second {
			return errors.New("a step must last at least 1s")
		}
		if err := (load.Workload{Mix: c.Mix, Depth: c.Depth, Rate: step.Rate}).Validate(); err != nil {
			return err
		}
	}
	return nil
}

// Load creates and fills volumes, runs the steps, reads everything back and
// checks the history. Failed requests are counted, not returned, since the
// caller may be causing faults. If ctx ends during a step, Load skips to the
// read-back. After a failed check it keeps the volumes, as evidence.
func Load(ctx context.Context, c LoadConfig) (result LoadResult, err error) {
	if err := c.validate(); err != nil {
		return result, err
	}
	h := history.New(c.Mode)
	specs, clients := c.plan(h)
	result.Clients, result.Volumes = len(clients), len(specs)
	created := make([]admin.Volume, len(specs))
	defer func() {
		if !c.Keep {
			err = errors.Join(err, c.delete(context.WithoutCancel(ctx), created))
		}
	}()

	began := time.Now()
	if err := eachVolume(len(specs), func(i int) error {
		v, err := c.Admin.CreateVolume(ctx, specs[i])
		if err != nil {
			return fmt.Errorf("create volume %s: %w", specs[i].Name, err)
		}
		created[i] = v
		if len(v.Outdated) > 0 || v.Restricted { // an earlier run had this name, and the same tags
			_, err = c.Admin.ReleaseVolume(ctx, v, admin.Releasing{NoBar: true})
		}
		return err
	}); err != nil {
		return result, err
	}
	result.CreateSeconds = time.Since(began).Seconds()
	c.Notef("Created %s in %.1f s.\n", words.Count(len(specs), "volume"), result.CreateSeconds)
	began = time.Now()
	if err := load.Fill(ctx, clients); err != nil {
		return result, fmt.Errorf("fill: %w", err)
	}
	result.FillSeconds = time.Since(began).Seconds()
	c.Notef("Filled them in %.1f s.\n", result.FillSeconds)
	if err := Sleep(ctx, time.Until(c.Begin)); err != nil {
		return result, err
	}

	if len(c.Steps) > 0 {
		if result.Steps, err = c.runSteps(ctx, clients); err != nil {
			return result, err
		}
	}

	c.Notef("Reading everything back.\n")
	reading, cancel := context.WithTimeout(context.WithoutCancel(ctx), patience+4*time.Duration(result.FillSeconds)*time.Second)
	defer cancel()
	if err := errors.Join(load.ReadBack(reading, clients), h.Check()); err != nil {
		c.Keep = true
		return result, fmt.Errorf("the check failed, so the volumes %s-* were kept: %w", c.Prefix, err)
	}
	result.Verified = true
	return result, nil
}

// plan deals the clients out to the gateways in turn.
func (c LoadConfig) plan(h *history.History) (specs []admin.NewVolume, clients []load.Client) {
	for i := range c.Private + c.Shared {
		spec := admin.NewVolume{
			Name: fmt.Sprintf("%s-%d", c.Prefix, i+1), Size: c.Size, UnitSize: c.UnitSize, Striping: c.Striping,
			Shared: i >= c.Private, Copies: c.Copies, Writers: c.Writers, Open: len(c.Writers) == 0,
		}
		specs = append(specs, spec)
		volume, n := h.Volume(spec.Name, spec.Shared), 1
		if spec.Shared {
			n = c.Sharers
		}
		for range n {
			clients = append(clients, load.Client{Volume: volume, Dial: c.dialer(len(clients)), Options: nbdclient.Options{TLS: c.TLS}})
		}
	}
	return specs, clients
}

// dialer prefers one gateway, and like a load balancer passes over those that take no connections.
func (c LoadConfig) dialer(first int) load.Dialer {
	return func(ctx context.Context) (conn net.Conn, err error) {
		for i := range c.Gateways {
			conn, err = (&net.Dialer{Timeout: dialTimeout}).DialContext(ctx, "tcp", c.Gateways[(first+i)%len(c.Gateways)])
			if err == nil {
				break
			}
		}
		return conn, err
	}
}

func eachVolume(n int, f func(i int) error) error {
	calls, failed := errgroup.WithContext(context.Background())
	calls.SetLimit(volumeCalls)
	for i := 0; i < n && failed.Err() == nil; i++ {
		calls.Go(func() error { return f(i) })
	}
	return calls.Wait()
}

func (c LoadConfig) delete(ctx context.Context, created []admin.Volume) error {
	return eachVolume(len(created), func(i int) error {
		if created[i].Name == "" {
			return nil
		}
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		if _, err := c.Admin.DeleteVolume(ctx, created[i], admin.DeleteOptions{Force: true, Now: true}); err != nil {
			return fmt.Errorf("delete volume %s: %w", created[i].Name, err)
		}
		return nil
	})
}
