package cluster

import (
	"cmp"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"causeway/internal/base/quantity"

	"github.com/dustin/go-humanize"
)

// MaxCooldown bounds Settings.Cooldown, and so what the log remembers of moves.
const MaxCooldown = 24 * time.Hour

// Settings are the cluster-wide windows, thresholds and budgets. They live in
// the log. None of them but RecoverAfter bears on whether an answer is right.
type Settings struct {
	// Window is how long a pattern must stand before it gets a verdict.
	Window time.Duration
	// Calm is how long a link must work before its verdict is lifted.
	Calm time.Duration
	// "Many" is ManyPercent of the other side's live nodes, kept between ManyMin and ManyMax.
	ManyPercent, ManyMin, ManyMax int
	// Steady is how long a gateway must have no route to a primary, even by a
	// detour, before roles change to serve it.
	Steady time.Duration
	// EvacuateAfter and RebuildAfter are how long a server verdict and a down
	// verdict must stand before the server's units move.
	EvacuateAfter, RebuildAfter time.Duration
	// Cooldown is the least time between moves of one unit.
	Cooldown time.Duration
	// SuspectAfter is how long a server may be silent before its partners write alone, give or take what wire.Patience allows for its machine.
	SuspectAfter time.Duration
	// StallAfter is the same for a partner that answers but makes no progress.
	StallAfter time.Duration
	// Deadline is how long a request waits for a safe route before it fails.
	Deadline time.Duration
	// The bytes a second that moves, resyncs and scrubs may send.
	CopyRateServer, CopyRateRack, CopyRateCluster int64
	// CopyRateMachine is zero until it is set. Read it with MachineCopyRate.
	CopyRateMachine int64 `cbor:",omitempty" json:",omitempty"`
	// ScrubEvery is the time between checks of each copy's data.
	ScrubEvery time.Duration
	// TrashFor is how long a deleted volume is kept.
	TrashFor time.Duration
	// FullPercent is how full moves may leave a disk, and how full it may be for a snapshot.
	FullPercent int
	// The moves that may run at once. The servers of one machine share MovesServer.
	MovesServer, MovesRack, MovesCluster int
	// Copies is how many a new volume gets, unless it names a number. Zero means MinCopies.
	// With three, writes stay on two copies while a server is away. That is off because it takes half as much disk
	// again, and misses its targets for stalls (journal/design/three-copies-timed.md). Turn it on only for tests.
	Copies int `cbor:",omitempty"`
	// RecoverAfter, from level 8, is how long absent nodes are awaited after a restart before the managers run `causeway recover`
	// by themselves. It gains a cluster that serves after a power cut with nobody at the keyboard. It is off, or zero, because
	// a reverted disk can then serve old data unasked. Turn it on where no machine is ever reverted or cloned, as on bare
	// metal (journal/design/going-on-after-a-power-cut.md).
	RecoverAfter time.Duration `cbor:",omitempty" json:",omitempty"`
	// DeputyLog, from level 8, is zero until it is set, and negative for off. Read it with DeputyLogSize.
	DeputyLog int64 `cbor:",omitempty" json:",omitempty"`
}

// A disk that has lately been slow counts as stopped only once it has
// finished nothing for StallsAtMost times StallAfter.
const StallsAtMost = 3

// DefaultSettings returns the settings of a new cluster.
func DefaultSettings() Settings {
	return Settings{
		Window:          2 * time.Second,
		Calm:            5 * time.Second,
		ManyPercent:     25,
		ManyMin:         2,
		ManyMax:         8,
		Steady:          5 * time.Second,
		EvacuateAfter:   30 * time.Second,
		RebuildAfter:    5 * time.Minute,
		Cooldown:        10 * time.Minute,
		SuspectAfter:    150 * time.Millisecond,
		StallAfter:      time.Second,
		Deadline:        15 * time.Second,
		CopyRateServer:  MaxCopyRate,
		CopyRateRack:    MaxCopyRate,
		CopyRateCluster: MaxCopyRate,
		ScrubEvery:      7 * 24 * time.Hour,
		TrashFor:        7 * 24 * time.Hour,
		FullPercent:     85,
		MovesServer:     8,
		MovesRack:       64,
		MovesCluster:    256,
	}
}

// Setting is one setting as an operator sees it.
type Setting struct {
	Name, Value, Help string
}

// List returns every setting, in the order of the manual.
func (s Settings) List() []Setting {
	var list []Setting
	for _, f := range s.fields() {
		list = append(list, Setting{f.name, f.get(), f.help})
	}
	return list
}

// Set changes one setting by name, from text such as "2s", "25" or "200MiB".
// Call Validate after the last change. The log's entries go through it, so what it accepts must never change.
func (s *Settings) Set(name, value string) error {
	f, err := s.field(name)
	if err == nil && !f.set(strings.TrimSpace(value)) {
		err = fmt.Errorf("%s cannot be %q: give %s", name, value, f.wants)
	}
	return err
}

// ReadSetting returns an operator's value as List would give it. Beyond what Set refuses, it refuses
// a value that can be read in two ways.
func ReadSetting(name, value string) (string, error) {
	var s Settings
	if err := s.Set(name, value); err != nil {
		return "", err
	}
	f, _ := s.field(name)
	if err := f.check(value); err != nil {
		return "", fmt.Errorf("%s: %w", name, err)
	}
	return f.get(), nil
}

func (s *Settings) field(name string) (field, error) {
	var names []string
	for _, f := range s.fields() {
		if f.name == name {
			return f, nil
		}
		names = append(names, f.name)
	}
	return field{}, fmt.Errorf("there is no setting %q: choose from %s", name, strings.Join(names, ", "))
}

// Validate checks the settings against each other.
func (s Settings) Validate() error {
	switch {
	case s.ManyMin > s.ManyMax:
		return errors.New("many-min is above many-max: lower one or raise the other")
	case s.Calm < s.Window:
		return errors.New("calm is shorter than window, so verdicts would flap: raise calm or lower window")
	case s.SuspectAfter >= s.Deadline || s.StallAfter >= s.Deadline:
		return errors.New("requests would fail before a copy could ask to write alone: keep suspect-after and stall-after below deadline")
	}
	return nil
}

type field struct {
	name, help, wants string
	get               func() string
	set               func(string) bool
	// check refuses typed text that set accepts only because old entries of the log may have it.
	check func(string) error
}

func (s *Settings) fields() []field {
	const ms, day = time.Millisecond, 24 * time.Hour
	return []field{
		duration("window", &s.Window, 100*ms, time.Minute, "how long a pattern must stand before it gets a verdict"),
		duration("calm", &s.Calm, 100*ms, time.Hour, "how long a link must work before its verdict is lifted"),
		number("many-percent", &s.ManyPercent, 1, 100, "the share of the other side's live nodes that counts as many"),
		number("many-min", &s.ManyMin, 2, 10000, "the fewest nodes that count as many"),
		number("many-max", &s.ManyMax, 2, 10000, "this many nodes always count as many"),
		duration("steady", &s.Steady, 100*ms, time.Hour, "how long a gateway must have no route to a primary before roles change"),
		duration("evacuate-after", &s.EvacuateAfter, 0, 30*day, "how long a server verdict must stand before units move"),
		duration("rebuild-after", &s.RebuildAfter, 0, 30*day, "how long a server must be down, or a copy make no progress, before units move"),
		duration("cooldown", &s.Cooldown, time.Second, MaxCooldown, "the least time between moves of one unit"),
		duration("suspect-after", &s.SuspectAfter, 10*ms, time.Minute, "how long a server may be silent before its partners write alone; up to 100 ms less if its machine is silent too, and 130 ms more if not"),
		duration("stall-after", &s.StallAfter, 10*ms, time.Hour, "the same for a partner that answers but makes no progress"),
		durationWithUnit("deadline", &s.Deadline, time.Second, day, "how long a request waits for a safe route before it fails"),
		rate("copy-rate-server", &s.CopyRateServer, "a cap on one server's moves, resyncs, scrubs and merges, which otherwise take what clients leave"),
		s.copyRateMachine(),
		rate("copy-rate-rack", &s.CopyRateRack, "the same for a rack"),
		rate("copy-rate-cluster", &s.CopyRateCluster, "the same for the cluster"),
		duration("scrub-every", &s.ScrubEvery, time.Second, 365*day, "the time between checks of each copy's data"),
		durationWithUnit("trash-for", &s.TrashFor, time.Second, 365*day, "how long a deleted volume is kept in the trash"),
		number("full-percent", &s.FullPercent, 1, 100, "how full moves may leave a disk, and how full it may be for a snapshot"),
		number("moves-server", &s.MovesServer, 1, 1000, "moves that one machine's servers may send, and receive, at once"),
		number("moves-rack", &s.MovesRack, 1, 10000, "the same for a rack"),
		number("moves-cluster", &s.MovesCluster, 1, 10000, "moves that may run at once"),
		s.copies(),
		s.deputyLog(),
		s.recoverAfter(),
	}
}

// MaxCopyRate caps nothing: copies then take what clients leave of the ports and disks.
const MaxCopyRate = 1 << 40

// MachineCopyRate returns the bytes a second that a machine's servers may copy together.
func (s Settings) MachineCopyRate() int64 {
	return cmp.Or(s.CopyRateMachine, MaxCopyRate)
}

func (s *Settings) copyRateMachine() field {
	f := rate("copy-rate-machine", &s.CopyRateMachine, "the same for a machine")
	return zeroMeans(MaxCopyRate, &s.CopyRateMachine, f, formatRate)
}

func (s *Settings) copies() field {
	f := number("copies", &s.Copies, MinCopies, MaxCopies, "how many copies a new volume gets; three are not offered yet")
	return zeroMeans(MinCopies, &s.Copies, f, strconv.Itoa)
}

func (s *Settings) recoverAfter() field {
	return orOff(0, &s.RecoverAfter, durationWithUnit("recover-after", &s.RecoverAfter, 10*time.Second, 24*time.Hour,
		"how long nodes may stay away after a power cut before the managers go on without them; a reverted disk can then serve old data"))
}

// orOff is for a setting that also takes the word off, which it stores as a value outside its range.
func orOff[T ~int64](stored T, p *T, f field) field {
	const off = "off"
	get, set, check := f.get, f.set, f.check
	f.wants += ", or " + off
	f.get = func() string {
		if *p == stored {
			return off
		}
		return get()
	}
	f.set = func(text string) bool {
		if text == off {
			*p = stored
		}
		return text == off || set(text)
	}
	f.check = func(text string) error {
		if strings.TrimSpace(text) == off {
			return nil
		}
		return check(text)
	}
	return f
}

// zeroMeans is for a setting that earlier logs lack. It stores the default as zero.
func zeroMeans[T int | int64](usual T, p *T, f field, format func(T) string) field {
	f.get = func() string { return format(cmp.Or(*p, usual)) }
	set := f.set
	f.set = func(text string) bool {
		ok := set(text)
		if *p == usual {
			*p = 0
		}
		return ok
	}
	return f
}

func bounded[T ~int | ~int64](name string, p *T, lo, hi T, help, noun string, parse, typed func(string) (T, error), format func(T) string) field {
	return field{
		name: name, help: help,
		wants: fmt.Sprintf("%s from %s to %s", noun, format(lo), format(hi)),
		get:   func() string { return format(*p) },
		set: func(text string) bool {
			v, err := parse(text)
			if err != nil || v < lo || v > hi {
				return false
			}
			*p = v
			return true
		},
		check: func(text string) error {
			_, err := typed(strings.TrimSpace(text))
			return err
		},
	}
}

func duration(name string, p *time.Duration, lo, hi time.Duration, help string) field {
	return bounded(name, p, lo, hi, help, "a duration", quantity.LoggedDuration, quantity.ParseDuration, time.Duration.String)
}

// durationWithUnit is for a setting that loses data, or fails requests, if it is shorter than was meant.
func durationWithUnit(name string, p *time.Duration, lo, hi time.Duration, help string) field {
	return bounded(name, p, lo, hi, help, "a duration", quantity.LoggedDuration, quantity.ParseDurationWithUnit, time.Duration.String)
}

func number(name string, p *int, lo, hi int, help string) field {
	return bounded(name, p, lo, hi, help, "a whole number", strconv.Atoi, strconv.Atoi, strconv.Itoa)
}

func rate(name string, p *int64, help string) field {
	return bounded(name, p, 64<<10, MaxCopyRate, help, "a rate", quantity.LoggedRate, quantity.ParseRate, formatRate)
}

func formatRate(n int64) string { return humanize.IBytes(uint64(n)) + "/s" }
