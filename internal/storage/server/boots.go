package server

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/disk"
)

const (
	bootsFile    = "boots"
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

// readBoots refuses another server's disk, whose copies this one would delete.
func readBoots(fsys disk.FS, file, server string) (*boots, error) {
	b := &boots{Version: bootsVersion}
	data, err := disk.ReadFile(fsys, file)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if !unseal(data, b) {
		// Without its history the disk counts as old, which is always safe.
		b = &boots{Version: bootsVersion}
	}
	if b.Version < 1 || b.Version > bootsVersion {
		return nil, errVersion(file, b.Version)
	}
	if b.Server != "" && b.Server != server {
		return nil, fmt.Errorf("this folder holds the data of %s, not of %s: start %[1]s on it, or give %[2]s its own folder or an empty one", b.Server, server)
	}
	return b, nil
}

func recordBoot(fsys disk.FS, server string) (*boots, error) {
	b, err := readBoots(fsys, bootsFile, server)
	if err != nil {
		return nil, err
	}
	b.Version, b.Nonces = bootsVersion, append(b.Nonces, cluster.NewNonce())
	return b, b.save(fsys)
}

// recordStop notes that a start has ended, so that the log need not ask whether
// it runs on when this disk next joins from another place. The store must be closed.
func recordStop(fsys disk.FS, server string, start cluster.Nonce) error {
	lock, err := fsys.Lock()
	if err != nil {
		return err
	}
	defer func() { _ = lock.Close() }()
	b, err := readBoots(fsys, bootsFile, server)
	if err != nil || !slices.Contains(b.Nonces, start) {
		return err
	}
	b.Stopped = start
	return b.save(fsys)
}

// folderNumber condenses Config.Folder for the log. It is never zero.
func folderNumber(name string) uint64 {
	sum := sha256.Sum256([]byte(name))
	return binary.LittleEndian.Uint64(sum[:]) | 1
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

func (b *boots) save(fsys disk.FS) error {
	if err := disk.WriteFile(fsys, bootsFile, seal(b)); err != nil {
		return fmt.Errorf("record this server's starts on the disk: %w", err)
	}
	return nil
}

// seal encodes one of the server's small files: CBOR, followed by its CRC-32.
func seal(v any) []byte {
	data := wire.Marshal(v)
	return binary.LittleEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
}

// unseal undoes seal, and reports whether the data was intact.
func unseal(data []byte, v any) bool {
	end := len(data) - crc32.Size
	return end >= 0 && crc32.ChecksumIEEE(data[:end]) == binary.LittleEndian.Uint32(data[end:]) && wire.Unmarshal(data[:end], v) == nil
}
