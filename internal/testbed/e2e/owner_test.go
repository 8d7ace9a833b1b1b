package e2e

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"

	"causeway/internal/control/admin"
	"causeway/internal/control/placement"
	"causeway/internal/testbed/nbdclient"
)

// connectFrom opens a volume from an address on loopback, which is then the client's identity.
func (r *rig) connectFrom(address string, gateway int, volume string) *nbdclient.Client {
	r.Helper()
	ctx, cancel := context.WithTimeout(r.Context(), patience)
	defer cancel()
	from := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(address)}}
	conn, err := from.DialContext(ctx, "tcp", r.Gateway(gateway).NBD)
	r.must(err)
	c, err := nbdclient.Connect(ctx, conn, volume, nbdclient.Options{})
	r.must(err)
	r.Cleanup(c.Close)
	return c
}

// awaitShown waits until a field of `volume show v --json` prints as want.
func (r *rig) awaitShown(field, want string) {
	r.Helper()
	r.until(fmt.Sprintf("the volume's %s to be %s", field, want), func() bool {
		var shown object
		r.decode(r.causeway("volume", "show", "v", "--json"), &shown)
		value, present := shown[field]
		return present && fmt.Sprint(value) == want
	})
}

func (r *rig) expectSaid(line, say string) {
	r.Helper()
	if out := r.do(line); !strings.Contains(out, say) {
		r.Fatalf("causeway %s printed %q, without %q", line, out, say)
	}
}

func (r *rig) expectReadOnly(c *nbdclient.Client, who string) {
	r.Helper()
	if !c.Info().ReadOnly || c.Write(stamp(who, 0), 0) == nil {
		r.Fatalf("%s may write", who)
	}
	c.Disconnect(r.Context())
}

const (
	editor    = "127.0.2.1"
	colourist = "127.0.2.2"
)

func TestAnOperatorTakesAVolumeFromItsOwner(t *testing.T) {
	r := newRig(t)
	r.do("volume create v --size 1MiB")
	r.awaitShown("owner", "<nil>")
	r.expectSaid("volume release v", "nothing to release")
	r.refused("volume release w --yes", `no volume "w"`)

	first := r.connectFrom(editor, 0, "v")
	r.must(first.Write(stamp("editor", 0), 0))
	r.awaitShown("owner", "map[connected:true gateway:g1 identity:"+editor+"]")
	r.expectSaid("volume show v", "Owner: "+editor+", connected through g1")
	r.expectReadOnly(r.connectFrom(colourist, 1, "v"), "another workstation")
	r.expectReadOnly(r.connectFrom(editor, 1, "v"), "a second program")

	r.refused("volume release v", "--yes")
	r.must(first.Write(stamp("editor", 1), 0))
	r.expectSaid("volume release v --yes", "causeway volume readmit v")
	r.awaitShown("owner", "<nil>")
	r.awaitShown("barred", "["+editor+"]")
	r.expectReadOnly(r.connectFrom(editor, 2, "v"), "the barred owner")

	second := r.connectFrom(colourist, 1, "v/"+colourist) // with no tag it could be the barred owner
	r.must(second.Write(stamp("colourist", 0), 0))
	if first.Write(stamp("editor", 2), 0) == nil {
		t.Fatal("the old owner's connection still writes")
	}
	r.expectReadOnly(r.connectFrom(colourist, 2, "v/"+colourist), "a second program with the live owner's tag")
	r.expectBlock("v", stamp("colourist", 0))

	// A lost connection frees nothing.
	second.Close()
	r.awaitShown("owner", "map[connected:false gateway:g2 identity:/"+colourist+"]")
	r.expectSaid("volume show v", "causeway volume release v")
	r.refused("volume readmit --yes v /"+colourist, "not barred")
	r.refused("volume readmit v "+editor, "--yes")
	r.refused("volume readmit --yes v "+editor, "still has volume v open")
	first.Close()
	r.do("volume readmit --yes v " + editor)
	r.awaitShown("barred", "[]")
	r.expectReadOnly(r.connectFrom(editor, 0, "v"), "a readmitted workstation, while another owns the volume")

	r.do("volume release v --yes --no-bar")
	for _, identity := range []string{colourist, editor} {
		c := r.connectFrom(identity, 2, "v")
		r.must(c.Write(stamp(identity, 0), 0))
		c.Disconnect(t.Context())
	}
	r.awaitShown("owner", "<nil>")

	var logged []placement.Action
	for _, d := range r.decisions() {
		if slices.Equal(d.Volumes, []string{"v"}) && strings.Contains(d.Reason, "127.0.2.") {
			logged = append(logged, placement.Action(d.Action))
		}
	}
	own, free, release := placement.ActionOwn, placement.ActionFree, placement.ActionRelease
	if want := []placement.Action{own, release, own, placement.ActionReadmitWriter, release, own, free, own, free}; !slices.Equal(logged, want) {
		t.Errorf("the decisions about owners are %v, want %v", logged, want)
	}
}

func TestAReleaseIsRefusedOnceTheVolumeHasChangedHands(t *testing.T) {
	r := newRig(t)
	r.create(admin.NewVolume{Name: "v", Size: 1 << 20})
	first := r.connectFrom(editor, 0, "v")
	r.must(first.Write(stamp("editor", 0), 0))
	confirmed, err := r.Admin.Volume(t.Context(), "v")
	r.must(err)
	first.Disconnect(t.Context())
	second := r.connectFrom(colourist, 0, "v")
	r.must(second.Write(stamp("colourist", 0), 0))
	if _, err := r.Admin.ReleaseVolume(t.Context(), confirmed, admin.Releasing{}); err == nil || !strings.Contains(err.Error(), "changed hands") {
		t.Errorf("the release gave %v", err)
	}
	r.must(second.Write(stamp("colourist", 1), 0))
}

func TestReleasingASharedVolumeBarsAllItsWriters(t *testing.T) {
	r := newRig(t)
	r.do("volume create v --size 1MiB --shared")
	writers := []*nbdclient.Client{r.connectFrom(editor, 0, "v"), r.connectFrom(colourist, 1, "v")}
	for _, c := range writers {
		r.must(c.Write(stamp("sharer", 0), 0))
	}
	r.expectSaid("volume show v", "Writers: "+editor+", "+colourist)
	r.do("volume release v --yes")
	r.awaitShown("barred", "["+editor+" "+colourist+"]")
	r.must(r.connect(2, "v").Write(stamp("newcomer", 0), 0))
	for _, c := range writers {
		if c.Write(stamp("sharer", 1), 0) == nil {
			t.Error("a released writer still writes")
		}
	}
	r.expectBlock("v", stamp("newcomer", 0))
}

func TestAllOfOneIdentitysVolumesAreReleased(t *testing.T) {
	r := newRig(t)
	for volume, owner := range map[string]string{"v": editor, "w": editor, "x": colourist} {
		r.do("volume create " + volume + " --size 1MiB")
		r.must(r.connectFrom(owner, 0, volume).Write(stamp(owner, 0), 0))
	}
	r.refused("volume release --yes", "either one volume")
	r.refused("volume release v --yes --owner "+editor, "either one volume")
	r.refused("volume release --owner "+editor, "--yes")
	r.refused("volume set v --shared", "in use by "+editor)
	r.refused("volume set v", "shared")
	r.expectSaid("volume release --yes --owner "+editor, "Released w from "+editor)
	if list := r.do("volume list"); strings.Contains(list, editor) || !strings.Contains(list, colourist) {
		t.Fatalf("the volumes are:\n%s", list)
	}
	r.expectSaid("volume release --yes --owner "+editor, "nothing to release")
}
