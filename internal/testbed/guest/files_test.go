//go:build guest

package guest

import (
	"crypto/md5"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
)

const page = 4096

// footage is what files are cut from.
var footage = func() []byte {
	b := make([]byte, 8<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(b)
	return b
}()

// archive is the host's record of the files that the volumes must hold.
type archive struct {
	*studio
	takes []take
}

// take is a run of files in one directory. Its log lists each file that was
// saved, by its name and by its first page and length in the footage.
type take struct {
	volume
	log string
}

// save starts a take on each volume. It runs the script with the function clip, which writes one more file and logs it.
func (a *archive) save(w *workstation, sync bool, script string) {
	a.Helper()
	for _, v := range volumes {
		name := fmt.Sprintf("take%d", len(a.takes))
		w.share(name, nil)
		a.takes = append(a.takes, take{v, filepath.Join(w.shared, name)})
		w.sh(fmt.Sprintf(`name=%s sync=%t RANDOM=%d n=0
			clip() {
				local file=$name/$((++n)) first=$((RANDOM %% 1900)) pages=$((1 + RANDOM %% 64))
				dd if=/job/footage of=$file bs=64k iflag=skip_bytes,count_bytes skip=$((first * 4096)) count=$((pages * 4096)) status=none
				if $sync; then sync $file $name .; fi
				echo $file $first $pages >>/job/$name
			}
			cd %s
			findmnt .
			mkdir $name
			%s`, name, sync, len(a.takes), v.directory(), script))
	}
}

// edit starts a program on each volume that saves and syncs files until it fails or is stopped.
func (a *archive) edit(w *workstation) {
	a.Helper()
	a.save(w, true, `(
		trap 'echo $? >/job/$name.ended' EXIT
		until [[ -e /job/$name.stop ]]; do clip; sleep 0.3; done
	) >/job/$name.errors 2>&1 &`)
	a.editing()
}

// saveUnsynced leaves files in the page cache, and a program that keeps the file system busy for some seconds.
func (a *archive) saveUnsynced(w *workstation, busy int) {
	a.Helper()
	a.save(w, false, fmt.Sprintf("clip; clip; sleep %d &", busy))
}

// saveAtExit leaves files in the page cache, and a program that has nothing open there until it is told to end. It then saves one more.
// systemd also signals the processes that appear while it ends the others, so those of the save ignore that.
// Another program keeps one volume busy. The other stays idle, since a busy mount would hide an unmount that comes too early.
func (a *archive) saveAtExit(w *workstation) {
	a.Helper()
	busy := "ext4"
	if a.way == plain {
		busy = "xfs"
	}
	a.save(w, false, `clip; clip
		type=$(findmnt --noheadings --output FSTYPE --target .)
		if [[ $type == `+busy+` ]]; then sleep 3600 & fi
		cd /
		(trap 'trap "" TERM; sleep 3; cd "$OLDPWD" && clip; exit' TERM; touch /job/$name.waits; while :; do sleep 3600 & wait || true; done) >/job/$name.errors 2>&1 &
		until [[ -e /job/$name.waits ]]; do sleep 0.1; done`)
}

func (a *archive) latest() []take { return a.takes[len(a.takes)-len(volumes):] }

func (t take) read(suffix string) string {
	text, _ := os.ReadFile(t.log + suffix)
	return string(text)
}

// editing waits for each program to save two more files, and fails if one has seen an error.
func (a *archive) editing() {
	a.Helper()
	for _, t := range a.latest() {
		before := strings.Count(t.read(""), "\n")
		a.until("files on "+t.name, func() bool {
			if t.read(".ended") != "" {
				a.Fatalf("the editor failed on %s: %s", t.name, t.read(".errors"))
			}
			return strings.Count(t.read(""), "\n") >= before+2
		})
	}
}

// stopEditing waits for the programs to end, with or without an error.
func (a *archive) stopEditing() {
	a.Helper()
	for _, t := range a.latest() {
		must(a.T, os.WriteFile(t.log+".stop", nil, 0o600))
		a.until("the editor to end on "+t.name, func() bool { return t.read(".ended") != "" })
	}
}

// sums lists the files that have been saved on a volume so far, for md5sum to check in a directory.
func (a *archive) sums(v volume, directory string) string {
	a.Helper()
	var sums strings.Builder
	for _, t := range a.takes {
		if t.volume != v {
			continue
		}
		for line := range strings.Lines(t.read("")) {
			var file string
			var first, pages int
			_, err := fmt.Sscan(line, &file, &first, &pages)
			must(a.T, err)
			fmt.Fprintf(&sums, "%x  %s/%s\n", md5.Sum(footage[first*page:][:pages*page]), directory, file)
		}
	}
	return sums.String()
}

// check reads back every file that was ever saved.
func (a *archive) check(w *workstation) {
	a.Helper()
	var sums string
	for _, v := range volumes {
		sums += a.sums(v, v.directory())
	}
	w.share("sums", []byte(sums))
	w.sh("md5sum --check --strict --quiet sums")
	a.Logf("%s read back %d files", w.name, strings.Count(sums, "\n"))
}

// fsck checks the file systems, which must be connected and not mounted.
func fsck() (script string) {
	for _, v := range volumes {
		script += fmt.Sprintf("%s %s\n", v.fsck, v.device())
	}
	return script
}

func mountByHand() (script string) {
	for _, v := range volumes {
		script += fmt.Sprintf("mount --mkdir --read-write %s %s\n", v.device(), v.directory())
	}
	return script
}
