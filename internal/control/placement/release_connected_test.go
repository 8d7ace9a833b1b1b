package placement

import (
	"testing"

	"causeway/internal/cluster/wire"
	"causeway/internal/control/owners"
)

func TestAReleaseForgetsNoTagWhoseNeighbourHasWritten(t *testing.T) {
	release := Command{Release: &owners.Release{Name: "v", NoBar: true}}
	for name, end := range map[string]func(*plain){"exits": (*plain).exit, "is released": func(c *plain) { c.f.must(release) }} {
		f := withVolume(t, false, 1)
		guest, tool := f.arrive("host", asListedProcess), f.arrive("host", asListedProcess)
		f.expect("the tag and the tool", guest.listTag("vm")+tool.write(), 0)
		end(tool)
		f.expect("the colleague", f.arrive("/colleague", asTool).write(), 0)
		f.must(release)
		guest.exit()
		f.expect("the resumed guest, if the tool "+name, f.arrive("host", asListedProcess).listTag("vm"), wire.Interrupted)
	}
}

func TestAReleaseForgetsNoViewerWithManySessions(t *testing.T) {
	f := withVolume(t, false, 1)
	f.expect("the owner", f.arrive("/colleague", asTool).write(), 0)
	for range 2 {
		f.must(f.start("g1", ""))
		for range owners.MaxViewerSessions + 1 {
			f.arrive("/viewer", func(q *wire.Register) { q.Lists = wire.ListViewer })
		}
	}
	f.must(Command{Release: &owners.Release{Name: "v", NoBar: true}})
	f.expect("the viewer's return", f.turn("/viewer", asSystemInitiator), wire.Interrupted)
}

func TestAReleaseForgetsNoTagOfAHostThatGatewaysSee(t *testing.T) {
	f := withVolume(t, false, 1)
	source, guest := f.arrive("host", asListedProcess), f.arrive("host", asListedProcess)
	f.expect("two runs with one tag", source.listTag("vm")+guest.listTag("vm"), 0)
	f.expect("the first's write", f.must(Command{Owns: []wire.Own{{Volume: 1, Writer: source.Writer, Tags: []string{"host/vm"}}}}).Ownings[0].Refusal, 0)
	source.exit()
	f.expect("the colleague", f.arrive("/colleague", asTool).write(), 0)
	f.must(Command{Release: &owners.Release{Name: "v", NoBar: true, Connected: []string{"host"}}})
	guest.exit()
	f.expect("the resumed guest", f.arrive("host", asListedProcess).listTag("vm"), wire.Interrupted)
}

func TestAReleaseForgetsTheProcessesOfAHostThatIsGone(t *testing.T) {
	f := withVolume(t, false, 1)
	guest, tool := f.arrive("host", asListedProcess), f.arrive("host", asListedProcess)
	f.expect("the tag and the tool", guest.listTag("vm")+tool.write(), 0)
	f.must(Command{Release: &owners.Release{Name: "v", NoBar: true, AllAnswered: true}})
	f.expect("the colleague", f.turn("/colleague", asTool), 0)
	f.expect("a new process", f.arrive("host", asListedProcess).write(), 0)
}

func TestReleasingAColleagueForgetsNoTagOfASleepingHost(t *testing.T) {
	release := Command{Release: &owners.Release{Name: "v", NoBar: true, AllAnswered: true}}
	f := withVolume(t, false, 1)
	guest, tool := f.arrive("host", asListedProcess), f.arrive("host", asListedProcess)
	f.expect("the tag and the tool", guest.listTag("vm")+tool.write(), 0)
	f.must(release)
	f.expect("the colleague", f.arrive("/colleague", asTool).write(), 0)
	f.must(release)
	f.expect("the resumed guest", f.arrive("host", asListedProcess).listTag("vm"), wire.Interrupted)
}
