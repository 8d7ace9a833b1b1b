//go:build guest

package guest

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"causeway/internal/testbed/lab"
)

// TestSnapshotsKeepEverySyncedFile snapshots ext4 and XFS while they are edited, through cuts.
// All the files are then deleted, and the workstation gets them back as docs/snapshots.md says.
func TestSnapshotsKeepEverySyncedFile(t *testing.T) {
	needTools(t)
	t.Parallel()
	installed, program := install(t)
	d := &day{archive: archive{studio: newStudio(t, attach, installed, program)}}
	w := d.workstation(1)
	d.enrol(w)
	w.sh(d.each("connect", "mkfs"), mountByHand())
	d.save(w, false, `(until [[ -e /job/quiet ]]; do cp /job/footage unsynced; rm unsynced; done; touch /job/$name.quiet) &>/dev/null &`)
	d.edit(w)

	var synced []map[volume]string
	take := func() {
		d.editing()
		sums := map[volume]string{}
		for _, v := range volumes {
			sums[v] = d.sums(v, "/mnt/monday")
			d.causeway("snapshot", "create", v.name, fmt.Sprint("s", len(synced)))
		}
		synced = append(synced, sums)
	}
	for _, cut := range []lab.Pair{{"s1", "gateways"}, {"s2", "s1,s3,gateways,managers"}} {
		must(t, d.lab.Cut(cut[0], cut[1], lab.Fault{}))
		take()
		must(t, d.lab.HealAll())
	}
	take()
	d.stopEditing()
	w.sh("touch /job/quiet", "until [[ -e take0.quiet && -e take1.quiet ]]; do sleep 0.1; done", "rm -r /mnt/*/take*", "sync", "fstrim "+volumes[0].directory())

	guide, err := os.ReadFile("../../../docs/snapshots.md")
	must(t, err)
	for i, sums := range synced {
		for _, v := range volumes {
			words := []string{"masters@monday", fmt.Sprint(v.name, "@s", i), "umount /mnt/monday", "umount /mnt/monday\n" + v.fsck + " /dev/mapper/monday"}
			if v.filesystem == "xfs" {
				words = append(words, "-o ro", "-o ro,nouuid")
			}
			adapt := strings.NewReplacer(words...).Replace
			w.share("sums", []byte(sums[v]))
			w.sh(adapt(d.blockOf(guide, "open-snapshot")), "md5sum --check --strict --quiet sums", adapt(d.blockOf(guide, "close-snapshot")))
			t.Logf("snapshot %d of %s has its %d files", i, v.filesystem, strings.Count(sums[v], "\n"))
		}
	}
}
