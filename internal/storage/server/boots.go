package server

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"causeway/internal/base/disk"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

const (
	bootsFile = "boots"
	// bootsCopy repeats that file, since every guard against taking a disk for another rests on it.
	bootsCopy    = "boots.copy"
	bootsVersion = 2 // 1 lacks Stopped
	// keptBoots is how many starts a disk remembers once it has joined.
	keptBoots = 16
)

// boots is the disk's memory of the starts made on it. Each start is written
// here before the log hears of it, so a disk that lacks the log's last start
// is old or empty.
type boots struct {
	Version int
	Cluster cluster.Nonce
	Server  string
	Nonces  []cluster.Nonce // oldest first
	// Stopped is the last start that is known to have ended.
	Stopped cluster.Nonce
}

// readBoots reads the first sound one of the two files, whose names follow a prefix. It
// refuses another server's disk. A copy that is behind makes the disk count as old, which is safe.
func readBoots(fsys disk.FS, prefix, server string) (*boots, error) {
	var failure error
	for _, file := range []string{prefix + bootsFile, prefix + bootsCopy} {
		data, err := disk.ReadFile(fsys, file)
		if b := new(boots); err == nil && wire.UnmarshalFile(data, b) {
			return b, b.check(file, server)
		}
		if !errors.Is(err, fs.ErrNotExist) {
			failure = errors.Join(failure, err)
		}
	}
	return &boots{Version: bootsVersion}, failure
}

func (b *boots) check(file, server string) error {
	if b.Version < 1 || b.Version > bootsVersion {
		return errVersion(file, b.Version)
	}
	if b.Server != "" && b.Server != server {
		return fmt.Errorf("this directory holds the data of %s, not of %s: start %[1]s on it, or give %[2]s its own directory or an empty one", b.Server, server)
	}
	return nil
}

// A store takes no write before its disk is bound to a cluster. So one that has data, and no cluster, has lost both files.
// Volumes and epochs are numbered alike in every cluster, and nothing would keep these managers from overwriting another's.
var errNobodys = errors.New("this directory has data, but its files " + bootsFile + " and " + bootsCopy + ", which say whose it is, are both missing or damaged: " +
	"put one back, or keep the directory and start on an empty one to be refilled from the other copies")

func recordBoot(fsys disk.FS, server string, hasData bool) (*boots, error) {
	b, err := readBoots(fsys, "", server)
	if err != nil {
		return nil, err
	}
	if hasData && b.Cluster == 0 {
		return nil, errNobodys
	}
	b.Version, b.Nonces = bootsVersion, append(b.Nonces, cluster.NewNonce())
	return b, b.save(fsys)
}

// recordStop notes that a start has ended, so that the log need not ask whether
// it runs on when this disk next joins. The store must be closed.
func recordStop(fsys disk.FS, server string, start cluster.Nonce) error {
	lock, err := fsys.Lock()
	if err != nil {
		return err
	}
	defer func() { _ = lock.Close() }()
	b, err := readBoots(fsys, "", server)
	if err != nil || !slices.Contains(b.Nonces, start) {
		return err
	}
	b.Stopped = start
	return b.save(fsys)
}

func (b *boots) latest() cluster.Nonce    { return b.Nonces[len(b.Nonces)-1] }
func (b *boots) earlier() []cluster.Nonce { return b.Nonces[:len(b.Nonces)-1] }

// confirm binds the disk to the cluster that it has joined, and to its name
// there. It reports whether that leaves something to save.
func (b *boots) confirm(id cluster.Nonce, server string) (changed bool) {
	if b.Cluster == id && b.Server == server && len(b.Nonces) <= keptBoots {
		return false
	}
	b.Cluster, b.Server, b.Nonces = id, server, b.Nonces[max(len(b.Nonces)-keptBoots, 0):]
	return true
}

// outlastsCrash reports whether one of the two files is sound, and durable. A killed process may have left it unsynced.
func outlastsCrash(fsys disk.FS, file string) bool {
	f, err := fsys.Open(file)
	if err != nil || errors.Join(f.Sync(), f.Close(), fsys.SyncDir()) != nil {
		return false
	}
	data, err := disk.ReadFile(fsys, file)
	return err == nil && wire.UnmarshalFile(data, new(boots))
}

// save needs no new file, since another program may keep the disk full. If there is no spare and no space for one, it
// writes in place. A crash then leaves the other file, which at worst is behind.
func (b *boots) save(fsys disk.FS) error {
	err := b.saveInOrder(fsys, bootsFile, bootsCopy)
	if errors.Is(err, disk.ErrFull) { // a damaged copy must be repaired first
		return b.saveInOrder(fsys, bootsCopy, bootsFile)
	}
	return err
}

func (b *boots) saveInOrder(fsys disk.FS, first, second string) error {
	files, data := []string{first, second}, wire.MarshalFile(b)
	for i, file := range files {
		err := disk.SwapIn(fsys, file, data)
		if errors.Is(err, disk.ErrFull) && outlastsCrash(fsys, files[1-i]) {
			err = disk.Overwrite(fsys, file, data)
		}
		if err == nil {
			err = fsys.SyncDir()
		}
		if err != nil {
			return fmt.Errorf("record this server's starts on the disk: %w", err)
		}
	}
	return nil
}
