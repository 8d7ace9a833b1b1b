package chaos

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"causeway/internal/base/disk"
	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/storage/store"
)

// Disks are the stores on copies of the servers' disks, by server.
type Disks map[string]*store.Store

// OpenDisks recovers each disk as its server would after a crash.
func OpenDisks(directories map[string]disk.FS) (Disks, error) {
	disks := Disks{}
	for name, directory := range directories {
		s, err := store.Open(directory, store.Options{})
		if err != nil {
			return nil, errors.Join(fmt.Errorf("open the disk of %s: %w", name, err), disks.Close())
		}
		disks[name] = s
	}
	return disks, nil
}

// Close closes every store.
func (d Disks) Close() (err error) {
	for _, s := range d {
		err = errors.Join(err, s.Close())
	}
	return err
}

// Compare checks that the current copies of each unit are equal, byte for
// byte. The disks must have been taken with no write in flight, under the
// placement that is still in force.
func (d Disks) Compare(ctx context.Context, client *admin.Client) error {
	volumes, err := client.Volumes(ctx)
	if err != nil {
		return fmt.Errorf("list the volumes: %w", err)
	}
	var broken error
	for _, v := range volumes {
		units, err := client.Placement(ctx, v.Name)
		if err != nil {
			return fmt.Errorf("read the placement: %w", err)
		}
		for _, u := range units {
			for _, secondary := range u.Copies[1:u.Current] {
				broken = errors.Join(broken, d.compareLayers(cluster.UnitOf(v.ID, u.Index), v.UnitSize, u.Copies[0], secondary))
			}
		}
	}
	return broken
}

func (d Disks) compareLayers(unit cluster.UnitID, size int64, a, b string) error {
	table := d[a].Layers(unit)
	if !table.Equal(d[b].Layers(unit)) {
		return fmt.Errorf("P1: unit %v has the layers %v on %s, and %v on %s", unit, table, a, d[b].Layers(unit), b)
	}
	broken, unlistedA, unlistedB := error(nil), d[a].LayerBytes(unit), d[b].LayerBytes(unit)
	for _, layer := range slices.Concat(cluster.Layers{{}}, table.Layers) {
		broken = errors.Join(broken, d.compare(unit, layer.Number.At(0), size, a, b))
		delete(unlistedA, layer.Number)
		delete(unlistedB, layer.Number)
	}
	if len(unlistedA)+len(unlistedB) > 0 {
		return fmt.Errorf("unit %v has chunks outside its layers: %v on %s, and %v on %s", unit, unlistedA, a, unlistedB, b)
	}
	return broken
}

func (d Disks) compare(unit cluster.UnitID, from, size int64, a, b string) error {
	inA, inB := make([]byte, cluster.ChunkSize), make([]byte, cluster.ChunkSize)
	for at := from; at < from+size; at += cluster.ChunkSize {
		if d.absent(a, unit, at) && d.absent(b, unit, at) {
			continue
		}
		if d[a].Zeroed(unit, at/cluster.ChunkSize) != d[b].Zeroed(unit, at/cluster.ChunkSize) {
			return fmt.Errorf("P1: unit %v has other blocks zeroed on %s than on %s in the chunk at %d", unit, a, b, at)
		}
		if err := errors.Join(d[a].Read(unit, at, inA), d[b].Read(unit, at, inB)); err != nil || !bytes.Equal(inA, inB) {
			return fmt.Errorf("P1: unit %v differs on %s and %s in the chunk at %d (read error: %v)", unit, a, b, at, err)
		}
	}
	return nil
}

func (d Disks) absent(server string, unit cluster.UnitID, at int64) bool {
	version, _, err := d[server].Chunk(unit, at/cluster.ChunkSize)
	return err == nil && version == 0
}
