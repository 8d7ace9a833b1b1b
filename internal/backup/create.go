package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"
	"time"
)

// Source is a volume in its cluster.
type Source interface {
	Describe() (Origin, Shape)
	// Snapshots returns those that are ready.
	Snapshots(ctx context.Context) ([]Snapshot, error)
	Take(ctx context.Context, name string) (Snapshot, error)
	Drop(ctx context.Context, s Snapshot) error
	// Open fails unless the snapshot's name is still its own.
	Open(ctx context.Context, s Snapshot) (Device, error)
}

// Device is an open volume or snapshot. It is safe for concurrent use.
type Device interface {
	// Map returns the parts of a range that are no holes, and those that may differ from an earlier snapshot, if one is given.
	Map(ctx context.Context, r Range, since *Snapshot) (data, changed Ranges, err error)
	Read(ctx context.Context, pieces []Piece) error
	Write(ctx context.Context, pieces []Piece) error
	Zero(ctx context.Context, ranges Ranges) error
	Close()
}

// ErrUnreadable is a Device's error if the call would only fail again.
var ErrUnreadable = errors.New("it is unreadable, or has been deleted")

// Piece is the bytes at an offset of a Device.
type Piece struct {
	Offset int64
	Data   []byte
}

func (p pack) pieces(memory []byte) (all []Piece) {
	for _, e := range p.Extents {
		all = append(all, Piece{e.Offset, e.in(memory)})
	}
	return all
}

// Options change what Create copies.
type Options struct {
	// Snapshot names one that exists. Without it Create takes one, which it keeps as the next backup's base.
	Snapshot string
	// Full shares nothing with the backups that were finished before.
	Full bool
	// Recipients, unless empty, encrypt the packs. A backup shares only with those that have the same.
	Recipients Recipients
	// Plain allows a backup with no Recipients after one that had some.
	Plain bool
	// StorageClass, if set, is that of the new packs. Records and indexes get the place's default.
	StorageClass string
	// Resumed, if set, is told of each interrupted backup that Create finishes before it makes its own.
	Resumed func(Backup)
}

// Create makes a backup. First it finishes any that were interrupted, and so does not copy their data again.
func (a *Archive) Create(ctx context.Context, source Source, o Options) (Backup, error) {
	c := &creation{Archive: a, source: source}
	c.origin, c.shape = source.Describe()
	if err := c.look(ctx); err != nil {
		return Backup{}, err
	}
	if err := cmp.Or(c.checkTiers(o), c.checkNotPlainByMistake(o)); err != nil {
		return Backup{}, err
	}
	// A place that serves no record at all is more likely out of order than rotten, and must not cause a full copy each night.
	unserved := filter(c.backups, func(b Backup) bool { return b.unknown() && b.doubt != nil })
	if len(unserved) > 0 && len(unserved) == len(c.backups) && !o.Full {
		return Backup{}, fmt.Errorf("%w, nor can any other record: run the command again, or start afresh with --full", unserved[0].doubt)
	}
	for _, b := range c.usable(Unfinished) {
		if o.Snapshot != "" && b.Snapshot.Name != o.Snapshot || !o.suits(b) {
			continue
		}
		a.Notef("Going on with the unfinished backup %s.", b.Ref())
		if o.Snapshot != "" { // it is this command's result, and the access lists may have changed since it began
			b.record.Shape = c.shape
		}
		done, err := c.finish(ctx, b.record, o)
		if errors.Is(err, errOvertaken) {
			continue
		}
		if errors.Is(err, ErrUnreadable) && o.Snapshot == "" {
			c.passOver(ctx, b, err)
			continue
		}
		if err != nil {
			return Backup{}, err
		}
		if o.Snapshot != "" && (!o.Full || done.Base == "") {
			return done, nil
		}
		if done.Base == "" {
			c.finishedFull = done.ID
		}
		if o.Resumed != nil {
			o.Resumed(done)
		}
	}
	for {
		begun, err := c.begin(ctx, o)
		if err != nil {
			return Backup{}, err
		}
		done, err := c.finish(ctx, begun, o)
		if !errors.Is(err, errOvertaken) {
			return done, err
		}
		a.Notef("Beginning again, since %v.", err)
	}
}

// errOvertaken means that a full backup is still to be made. The other run cannot spare a snapshot whose begun record it has not seen.
var errOvertaken = errors.New("another run has made a later backup, and deleted this one's snapshot")

// creation is one call of Create.
type creation struct {
	*Archive
	source Source
	origin Origin
	shape  Shape
	// What the place and the cluster had at the last look:
	backups   []Backup
	snapshots []Snapshot
	claims    map[string]int64
	// finishedFull is the ID of an interrupted backup that this call has finished, and that shares nothing.
	finishedFull string
	// unreadable is the ID of the first unfinished backup whose snapshot has lost data.
	unreadable string
}

// passOver lets a new backup follow one whose snapshot cannot be read. The first such stays, since its data may come back.
// The others are deleted with their snapshots, or else every night would add one.
func (c *creation) passOver(ctx context.Context, b Backup, cause error) {
	c.unreadable = cmp.Or(c.unreadable, b.ID)
	if b.ID == c.unreadable || !c.took(b.Snapshot) {
		c.Notef("Passing over it for now, since %v.", cause)
		return
	}
	c.Notef("Giving it up, since its snapshot cannot be read either.")
	c.drop(ctx, b.Snapshot)
	defer c.Done.Store(c.Done.Load()) // what is freed is no progress
	if _, err := c.Delete(ctx, []Backup{b}); err != nil {
		c.Notef("Some of it stays: %v.", err)
	}
}

func (c *creation) look(ctx context.Context) error {
	backups, err := c.List(ctx)
	if err != nil {
		return err
	}
	snapshots, err := c.source.Snapshots(ctx)
	if err != nil {
		return err
	}
	claims, err := list(ctx, c.place, c.claimsDir())
	if err == nil {
		c.backups, c.snapshots, c.claims = backups, snapshots, claims
	}
	return err
}

// usable returns this volume's backups in a state, whose snapshots it still has.
func (c *creation) usable(state State) []Backup {
	return filter(c.backups, func(b Backup) bool { return b.State == state && c.holds(b) })
}

// holds reports whether the volume still has a backup's snapshot.
func (c *creation) holds(b Backup) bool {
	return b.Origin == c.origin && slices.ContainsFunc(c.snapshots, b.Snapshot.is)
}

func randomWord() string { return fmt.Sprintf("%08x", rand.Uint32()) }

// begin stores a new backup's begun record.
func (c *creation) begin(ctx context.Context, o Options) (record, error) {
	r := record{Version: plainVersion, Series: randomWord()}
	r.Volume, r.Origin, r.Shape, r.Recipients = c.volume, c.origin, c.shape, o.Recipients.names
	if len(r.Recipients) > 0 {
		r.Version = FormatVersion
	}
	number, hadOne := 0, false
	for _, b := range c.backups {
		number = max(number, b.number())
		if b.State == Whole {
			r.Follows, hadOne = max(r.Follows, b.ID), hadOne || b.Origin == c.origin
		}
	}
	r.ID = fmt.Sprintf("%08d-%s", number+1, randomWord())

	var err error
	named := slices.IndexFunc(c.snapshots, func(s Snapshot) bool { return s.Name == o.Snapshot })
	switch {
	case o.Snapshot == "":
		r.Snapshot, err = c.take(ctx, snapshotPrefix(r.Series)+r.ID)
	case named < 0:
		err = fmt.Errorf("volume %s has no snapshot %q: `causeway snapshot list %[1]s` shows them", c.volume, o.Snapshot)
	default:
		r.Snapshot = c.snapshots[named]
	}
	if err != nil {
		return r, err
	}
	c.rank(&r, o.Snapshot == "")

	for _, b := range c.usable(Whole) {
		mayShare := (!o.Full || b.ID == c.finishedFull) && o.suits(b)
		if mayShare && b.Snapshot.ID <= r.Snapshot.ID {
			r.Base, r.Indexes = b.ID, b.record.Indexes
		}
	}
	if r.Follows == r.Base {
		r.Follows = ""
	}
	if o.Full && r.Base != "" {
		c.Notef("Finished the full backup %s@%s. An incremental on it adds what has changed since it began.", c.volume, r.Base)
	}
	switch {
	case r.Base != "" || o.Full:
	case slices.ContainsFunc(c.usable(Whole), func(b Backup) bool { return !o.suits(b) }):
		c.Notef("The earlier backups are not encrypted in the same way, so this one is full.")
	case hadOne:
		c.Notef("The volume has no earlier snapshot with a backup here, so this one is full.")
	}
	err = c.writeRecord(ctx, &r, begunSuffix)
	if err != nil && o.Snapshot == "" { // or each attempt at a place that is out of order would leave a snapshot
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 10*time.Second)
		defer cancel()
		c.drop(ctx, r.Snapshot)
	}
	return r, err
}

// finish takes a backup from its begun record to its manifest.
func (c *creation) finish(ctx context.Context, begun record, o Options) (Backup, error) {
	known := c.usable(Whole)
	done, failure := c.copyAndCommit(ctx, begun, o)
	if err := c.look(ctx); err != nil && failure == nil {
		c.Notef("Earlier backups' snapshots stay until the next: %v.", err)
		return done, nil
	}
	if failure == nil {
		if err := c.markFinished(ctx, c.backups); err != nil {
			c.Notef("Until the next backup, the loss of this one's manifest would not show: %v.", err)
		}
		c.dropSuperseded(ctx, done)
		return done, nil
	}
	// A run that overtakes this one deletes its snapshot. That run's backup has all that this one was to have.
	overtaken := false
	for _, b := range slices.Backward(c.backups) {
		later := o.Snapshot == "" && b.Snapshot.ID > begun.Snapshot.ID && c.holds(b)
		passedOver := errors.Is(failure, ErrUnreadable) && slices.ContainsFunc(known, func(k Backup) bool { return k.ID == b.ID })
		if b.State != Whole || b.ID != begun.ID && !later || !o.suits(b) || passedOver {
			continue
		}
		wasIncremental := b.ID == begun.ID && b.Base != "" // so Create goes on to a full one
		if !o.Full || wasIncremental || c.isSoundAndFull(ctx, b) {
			c.Notef("Another run has made backup %s meanwhile.", b.Ref())
			return b, nil
		}
		overtaken = overtaken || later
	}
	if overtaken && !c.holds(describe(&begun, Unfinished)) {
		return Backup{}, errOvertaken
	}
	return Backup{}, fmt.Errorf("%w: run the command again to go on, or give up with `causeway backup delete %s@%s`",
		cmp.Or(context.Cause(ctx), failure), c.volume, begun.ID)
}

// isSoundAndFull reads a backup that another run has finished, since that run may have trusted rotten packs.
func (c *creation) isSoundAndFull(ctx context.Context, b Backup) bool {
	if b.Base != "" {
		return false
	}
	c.Total.Add(b.Added)
	checked, err := c.Verify(ctx, []Backup{b})
	return err == nil && len(checked) == 1 && checked[0].State == Whole
}

func (c *creation) copyAndCommit(ctx context.Context, begun record, o Options) (Backup, error) {
	device, err := c.source.Open(ctx, begun.Snapshot)
	if err != nil {
		return Backup{}, err
	}
	defer device.Close()
	run := copier{Archive: c.Archive, device: device, begun: begun, options: o}
	if begun.Base != "" { // rule 2
		base, err := c.load(ctx, begun.Base, nil)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return Backup{}, err
		}
		wasWhole := slices.ContainsFunc(c.backups, func(b Backup) bool { return b.ID == begun.Base && b.State == Whole })
		if wasWhole && base.doubt != nil { // probably a passing fault, which is no reason to copy everything
			return Backup{}, base.doubt
		}
		if base.State == Whole && o.suits(base) {
			run.since = &base.Snapshot
		}
	}
	run.wary = o.Full && run.since == nil // a full backup is the remedy for rot
	if err := c.retryUnserved(ctx); err != nil {
		return Backup{}, err
	}
	if run.found, err = c.readFindings(ctx); err != nil {
		return Backup{}, err
	}
	manifest, err := run.copyAll(ctx)
	if err != nil {
		return Backup{}, err
	}
	return c.commit(ctx, manifest)
}
