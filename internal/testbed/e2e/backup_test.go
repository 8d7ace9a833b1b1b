package e2e

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"causeway/internal/backup"
	"causeway/internal/backup/place"
	"causeway/internal/control/admin"
	"causeway/internal/testbed/lab"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/s3server"
)

// vault runs `causeway backup` on one place.
type vault struct {
	*rig
	address string
	server  place.Server
}

func (v vault) try(ctx context.Context, line string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	flag := "--from"
	if strings.HasPrefix(line, "create") {
		flag = "--to"
	}
	var stderr bytes.Buffer
	cmd := exec.CommandContext(ctx, binary, append(strings.Fields("backup "+line), flag, v.address, "--json", "--dir", v.Lab.Dir())...)
	cmd.Env = []string{"AWS_ENDPOINT_URL=" + v.server.Endpoint, "AWS_ACCESS_KEY_ID=" + v.server.AccessKey,
		"AWS_SECRET_ACCESS_KEY=" + v.server.SecretKey}
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	if err != nil {
		err = fmt.Errorf("backup %s: %w: %s", line, err, &stderr)
	}
	return out, err
}

func backupAnswer[T any](v vault, line string) (answer T) {
	v.Helper()
	out, err := v.try(v.Context(), line)
	v.must(err)
	v.decode(out, &answer)
	return answer
}

func (v vault) refuses(line, say string) {
	v.Helper()
	if _, err := v.try(v.Context(), line); err == nil || !strings.Contains(err.Error(), say) {
		v.Fatalf("backup %s: got %v, want a refusal with %q", line, err, say)
	}
}

// wholeExport reads an export over NBD, by a way that backups do not use.
func (r *rig) wholeExport(name string) []byte {
	r.Helper()
	c := r.connect(0, name)
	defer c.Disconnect(r.Context())
	data := make([]byte, c.Info().Size)
	for at := 0; at < len(data); at += 1 << 20 {
		r.must(c.Read(data[at:min(at+1<<20, len(data))], int64(at)))
	}
	return data
}

func (r *rig) scribble(volume string, offset, length int64) {
	r.Helper()
	c := r.connect(0, fmt.Sprint(volume, "/scribe", rand.Uint32()))
	defer c.Disconnect(r.Context())
	data := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{byte(offset), byte(offset >> 20)}).Read(data)
	for part := range slices.Chunk(data, 1<<20) {
		r.must(c.Write(part, offset))
		offset += int64(len(part))
	}
}

func TestAChainOfBackupsUnderLoadAndFaultsRestoresElsewhere(t *testing.T) {
	r := newRig(t)
	r.needCuts()
	v := vault{rig: r, address: t.TempDir()}
	tr := r.startTraffic("masters", 8)
	var images [][]byte
	var chain []backup.Backup
	for i, fault := range [][2]string{
		{"status", "status"},
		{"lab cut s1 gateways", "lab heal"},
		{"lab kill g2,g3", "lab start g2,g3"},
		{"volume resize masters --size 12MiB", "status"},
		{"lab kill s2", "lab start s2"},
	} {
		tr.flowing()
		// The fault strikes as the copying starts. A snapshot needs every unit to serve, so it is taken first.
		export := fmt.Sprint("masters@day", i)
		r.do(fmt.Sprint("snapshot create masters day", i))
		made := make(chan error, 1)
		go func() {
			_, err := v.try(t.Context(), "create "+export)
			made <- err
		}()
		r.do(fault[0])
		r.must(<-made)
		r.do(fault[1])
		r.await("every copy", func(s admin.Status) bool { return s.Units.Degraded+s.Units.Unavailable == 0 })
		images = append(images, r.wholeExport(export))
	}
	tr.Stop()
	r.scribble("masters", 11<<20, 5000)
	backupAnswer[backup.Backup](v, "create masters")
	images, chain = append(images, r.wholeExport("masters")), backupAnswer[[]backup.Backup](v, "verify")
	if len(chain) != len(images) {
		t.Fatalf("the backups are %+v", chain)
	}

	v.rig = startRig(t, lab.Options{Binary: binary, Managers: 1, Racks: 2, Servers: 2, Gateways: 1})
	for i, b := range chain {
		if i > 0 && (b.Base != chain[i-1].ID || bytes.Equal(images[i], images[i-1])) {
			t.Fatalf("%+v is no incremental, or nothing had changed", b)
		}
		name := fmt.Sprint("back", i)
		got := backupAnswer[admin.Volume](v, "restore masters@"+b.Snapshot.Name+" --as "+name)
		if !bytes.Equal(v.wholeExport(name), images[i]) || !got.Shared || got.UnitSize != 1<<20 || got.Stripe != 0 {
			t.Fatalf("%s was restored wrongly, as %+v", b.Ref(), got)
		}
		backupAnswer[any](v, "delete --yes "+b.Ref()) // the later ones must do without it
	}
}

func TestBackupsAndRestoresInS3GoOnAfterAKill(t *testing.T) {
	r := newRigWith(t, lab.Options{Managers: 1, Servers: 3, Gateways: 1})
	v := vault{r, "s3://" + s3server.Bucket + "/site", s3server.Start(t)}
	target, err := url.Parse(v.server.Endpoint)
	r.must(err)
	var beforePack atomic.Pointer[func(*http.Request) bool]
	beforePack.Store(new(func(*http.Request) bool { return true }))
	forward := httputil.NewSingleHostReverseProxy(target)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, q *http.Request) {
		if !strings.HasSuffix(q.URL.Path, ".pack") || (*beforePack.Load())(q) {
			forward.ServeHTTP(w, q)
		}
	}))
	defer proxy.Close()
	v.server.Endpoint = proxy.URL
	var heldPack atomic.Pointer[string]
	// killed runs a command whose first pack never gets through, and kills it once it has done the rest.
	// Then it runs it again, and wants fewer than all three packs to be moved.
	killed := func(line string, restIsDone func() bool, between func()) {
		ctx, kill := context.WithCancel(t.Context())
		defer kill()
		heldPack.Store(nil)
		beforePack.Store(new(func(q *http.Request) bool {
			if heldPack.CompareAndSwap(nil, new(filepath.Base(q.URL.Path))) {
				<-ctx.Done()
			}
			return ctx.Err() == nil
		}))
		ended := make(chan error, 1)
		go func() {
			_, err := v.try(ctx, line)
			ended <- err
		}()
		r.until("the other packs", func() bool { return len(ended) > 0 || restIsDone() })
		kill()
		if err := <-ended; !strings.Contains(fmt.Sprint(err), "signal: killed") {
			t.Fatalf("it ended with %v", err)
		}
		between()
		var again atomic.Int64
		beforePack.Store(new(func(*http.Request) bool { return again.Add(1) > 0 }))
		backupAnswer[any](v, line)
		if again.Load() >= 3 {
			t.Fatalf("%s moved %d packs the second time", line, again.Load())
		}
	}

	r.do("volume create masters --size 40000512 --unit-size 6MiB --stripe 2MiB --stripe-width 3 --copies 3")
	r.scribble("masters", 1<<20, 20<<20)
	bucket, err := place.Open(v.address, v.server)
	r.must(err)
	killed("create masters", func() bool {
		objects, _ := bucket.List(t.Context(), "masters/data/0")
		return len(objects) == 2
	}, func() { v.refuses("restore masters --as back", "is unfinished") })

	r.do("settings set trash-for=1s")
	killed("restore masters --as back", func() bool {
		all, _ := r.Admin.Volumes(t.Context())
		if len(all) != 2 {
			return false
		}
		usage, _ := r.Admin.Usage(t.Context(), all[0].Name)
		held := heldPack.Load()
		objects, _ := bucket.List(t.Context(), "masters/data/0")
		return held != nil && usage.Used+objects[*held] >= 20<<20
	}, func() {
		r.refused("volume show back", "no volume")
		all, err := r.Admin.Volumes(t.Context())
		r.must(err)
		if c, err := nbdclient.DialTagged(t.Context(), r.Gateway(0).NBD, all[0].Name); err == nil {
			c.Close()
			t.Fatalf("anybody can open %s", all[0].Name)
		}
	})
	all, err := r.Admin.Volumes(t.Context())
	r.must(err)
	got, want := all[0], all[1]
	if len(all) != 2 || got.Striping != want.Striping || got.UnitSize != want.UnitSize || got.Copies != 3 || got.Owner != nil {
		t.Fatalf("the volumes are %+v", all)
	}
	if !bytes.Equal(r.wholeExport("back"), r.wholeExport("masters")) {
		t.Fatal("the restored volume differs")
	}
	r.scribble("back", 0, 4096)
}

func TestBackupCommandsOnAFolder(t *testing.T) {
	r := newRigWith(t, lab.Options{Managers: 1, Servers: 3, Gateways: 1})
	v := vault{rig: r, address: filepath.Join(t.TempDir(), "vault")}
	v.refuses("verify", "no finished backup")
	v.refuses("create masters", "no volume")
	r.do("volume create masters --size 8MiB --writers edit1")
	v.refuses("create masters", "readers or writers")
	v.refuses("create masters", "`causeway volume access masters --add-reader client`")
	vault{rig: r, address: filepath.Join(t.TempDir(), "unmounted/vault")}.refuses("list", "unmounted does not exist")
	r.do("volume delete masters --now --force --yes")

	r.do("volume create masters --size 2097664 --copies 3 --writers 127.0.0.0/8 --readers client")
	r.scribble("masters", 0, 2<<20+512)
	backupAnswer[any](v, "create masters")
	r.scribble("masters", 1<<20, 4096)
	if b := backupAnswer[backup.Backup](v, "create masters"); b.Added != 4096 || b.Data != 2<<20+512 {
		t.Fatalf("the incremental is %+v", b)
	}
	if kept, err := r.Admin.Volume(t.Context(), "masters"); kept.Snapshots != 1 {
		t.Fatalf("%d snapshots are kept (%v)", kept.Snapshots, err)
	}
	v.refuses("prune masters --keep 1", "--yes")
	v.refuses("prune masters --yes", "--keep")
	v.refuses("delete masters --yes", "say which")
	v.refuses("restore masters", "overwrites nothing")
	v.refuses("restore masters --as a/b", "cannot name a volume")
	v.refuses("restore masters@ --as back", "lacks a name")
	v.refuses("restore masters@never --as back", "has no backup of masters@never")
	backupAnswer[any](v, "prune masters --keep 1 --yes")

	v.rig = startRig(t, lab.Options{Binary: binary, Managers: 1, Racks: 2, Servers: 2, Gateways: 1})
	packs, err := filepath.Glob(filepath.Join(v.address, "masters/data/0/*.pack"))
	r.must(err)
	r.must(os.Rename(packs[0], packs[0]+"~"))
	v.refuses("verify masters", packs[0]+" is missing")
	v.refuses("restore masters", packs[0]+" is missing")
	v.refuses("restore masters", "restore a backup that `causeway backup verify` calls whole")
	v.refused("volume show masters", "no volume")
	r.must(os.Rename(packs[0]+"~", packs[0]))
	got := backupAnswer[admin.Volume](v, "restore masters")
	if got.Copies != 2 || !slices.Equal(got.Readers, []string{"client"}) || !bytes.Equal(v.wholeExport("masters"), r.wholeExport("masters")) {
		t.Fatalf("it was restored wrongly, as %+v", got)
	}
}

// The first run dies before it writes, so the second's writes outdate it. That must shut out neither the third, nor anybody later.
func TestARestoreGoesOnAfterTwoInterruptions(t *testing.T) {
	r := newRigWith(t, lab.Options{Managers: 1, Servers: 3, Gateways: 1})
	v := vault{rig: r, address: t.TempDir()}
	r.do("volume create masters --size 9MiB")
	r.scribble("masters", 0, 9<<20)
	backupAnswer[any](v, "create masters")
	const restore = "restore masters --as back"
	// interrupted runs a restore that hangs on an object, since that is a pipe, until the volume is in some state.
	interrupted := func(suffix string, reached func(admin.Volume) bool, end func(pipe string, kill func())) {
		objects, err := filepath.Glob(filepath.Join(v.address, "masters/data/0/*"+suffix))
		r.must(err)
		pipe := objects[0]
		r.must(errors.Join(os.Rename(pipe, pipe+"~"), syscall.Mkfifo(pipe, 0o600)))
		ctx, kill := context.WithCancel(t.Context())
		defer kill()
		ended := make(chan error, 1)
		go func() {
			_, err := v.try(ctx, restore)
			ended <- err
		}()
		r.until("the restore", func() bool {
			all, _ := r.Admin.Volumes(t.Context())
			return len(all) == 2 && reached(all[0])
		})
		end(pipe, kill)
		if <-ended == nil {
			t.Fatal("the restore succeeded without " + pipe)
		}
		r.must(os.Rename(pipe+"~", pipe))
	}
	interrupted(".index", func(half admin.Volume) bool {
		var shown struct{ Clients []any }
		r.decode([]byte(r.do("volume show --json "+half.Name)), &shown)
		return len(shown.Clients) > 0
	}, func(_ string, kill func()) { kill() })
	interrupted(".pack", func(half admin.Volume) bool { return half.Owner != nil }, func(pipe string, _ func()) {
		r.must(os.WriteFile(pipe, nil, 0o600))
	})
	for range 2 {
		got := backupAnswer[admin.Volume](v, restore)
		if slices.Contains(got.Outdated, "client") || !bytes.Equal(r.wholeExport("back"), r.wholeExport("masters")) {
			t.Fatalf("it was restored wrongly, as %+v", got)
		}
		r.do("volume delete back --now --force --yes")
	}
}

// A second restore to the same name begins by closing the unfinished volume to all but its client. Here that happens at every moment.
func TestARestoreThatLosesARaceLeavesTheWinnersAccessLists(t *testing.T) {
	r := newRigWith(t, lab.Options{Managers: 1, Servers: 3, Gateways: 1})
	v := vault{rig: r, address: t.TempDir()}
	r.do("volume create masters --size 1MiB --writers edit1 --readers client")
	backupAnswer[any](v, "create masters")
	ended := make(chan error, 1)
	go func() {
		_, err := v.try(t.Context(), "restore masters --as back")
		ended <- err
	}()
	for len(ended) == 0 {
		all, err := r.Admin.Volumes(t.Context())
		r.must(err)
		if strings.Contains(all[0].Name, ".restoring-") {
			_, _ = r.Admin.SetAccess(t.Context(), admin.Access{Name: all[0].Name, Writers: []string{"client"}, Force: true})
		}
	}
	r.must(<-ended)
	got, err := r.Admin.Volume(t.Context(), "back")
	r.must(err)
	if !slices.Equal(got.Writers, []string{"edit1"}) || !slices.Equal(got.Readers, []string{"client"}) {
		t.Fatalf("the writers are %v, and the readers %v", got.Writers, got.Readers)
	}
}
