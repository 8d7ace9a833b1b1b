package main

import (
	"strings"
	"syscall"
	"time"
)

var operatorScenarios = []scenario{
	{"trash-refuses-open-volumes", trashRefusesOpenVolumes},
	{"trash-keeps-data-through-faults", trashKeepsData},
	{"trash-forced-and-undone", trashForcedAndUndone},
	{"revoke-after-renewal", revokeAfterRenewal},
	{"access-spares-a-live-owner", accessSparesALiveOwner},
	{"rack-in-capitals", rackInCapitals},
}

func trashRefusesOpenVolumes(t *trial) {
	t.up(3, 2)
	v := t.create("v", 2, mib)
	deletion := []string{"volume", "delete", "v", "--yes"}
	reader := v.connect(bob, "g2")
	t.refused("a client has it open", deletion...)
	reader.goodbye()
	w := v.workstation("editor")
	w.program().connect()
	t.refused("it is attached", deletion...)
	w.stop(syscall.SIGTERM)
	owner := v.own(alice, "g1")
	t.refused("it has an owner", deletion...)
	owner.works("after a deletion was refused")
	t.inflict("kill", "g1")
	t.do("node", "remove", "g1", "--yes") // or its silence alone would be a reason to refuse
	t.refused("its owner has only lost its gateway", deletion...)
	v.own(alice, "g2").goodbye()
	t.inflict("kill", "g2")
	t.refused("a gateway does not answer", deletion...)
	t.inflict("start", "g2")
	t.do(deletion...)
}

// Both servers that had it are replaced while it is in the trash, and its name is used again.
func trashKeepsData(t *trial) {
	t.up(4, 2)
	v := t.create("v", 2, mib)
	c := v.connect(alice, "g1")
	c.fill()
	c.goodbye()
	primary, secondary := v.copies()
	t.do("volume", "delete", "v", "--yes")
	t.expect(strings.Contains(t.do("volume", "list", "--trash", "--json"), `"name":"v"`), "the trash does not list the volume")
	namesake := t.create("v", 2, mib)
	namesake.own(bob, "g2").goodbye()
	t.inflict("wipe", primary)
	t.restart("all")
	namesake.audit("g1")
	t.sleep(2 * time.Second)
	t.awaitWhole()
	t.do("node", "drain", secondary)
	t.inflict("wipe", secondary)
	t.refused("its name is taken", "volume", "undelete", "v")
	v.name = "back"
	t.do("volume", "undelete", "v", "--as", v.name)
	v.audit("g2")
	namesake.audit("g2")
}

func trashForcedAndUndone(t *trial) {
	t.up(3, 2)
	v := t.create("v", 2, mib)
	old := v.own(alice, "g1")
	t.inflict("pause", "g1")
	old.post(0, 1).send()
	t.do("volume", "delete", "v", "--yes", "--force")
	t.do("volume", "undelete", "v")
	v.connect(bob, "g2").shutOut("while the old owner may still have it mounted")
	v.connect(alice, "g2").works("after an undelete")
	t.inflict("resume", "g1")
	old.shutOut("on a connection from before the deletion")
	v.audit("g2")
}

func revokeAfterRenewal(t *trial) {
	t.up(3, 2)
	v := t.create("v", 1, mib, "--shared")
	before := v.workstation("editor").program().own()
	t.do("credential", "renew", "editor")
	after := v.workstationWith("editor").program().own()
	t.do("credential", "revoke", "editor", "--yes")
	before.shutOut("with the certificate from before a renewal, after its name was revoked")
	after.shutOut("after its name was revoked")
	v.audit("g2")
}

func rackInCapitals(t *trial) {
	t.up(4, 1)
	t.inflict("kill", "s4")
	t.configure("s4", "rack", "R1")
	_, _ = t.try("lab", "start", "s4") // it fails if the server gives up at once
	t.sleep(3 * time.Second)
	for _, u := range t.create("v", 24, mib).units() {
		t.expect(t.node(u.Copies[0]).Rack != t.node(u.Copies[1]).Rack, "unit %d is on %v, which share a rack", u.Index, u.Copies)
	}
}

func accessSparesALiveOwner(t *trial) {
	t.up(3, 2)
	v := t.create("v", 1, mib)
	owner := v.own(alice, "g1")
	t.refused("it cuts off the owner", "volume", "access", "v", "--readers", bob+"/32")
	owner.works("after a change of access was refused")
	t.do("volume", "access", "v", "--readers", bob+"/32", "--force")
	t.expect(t.within(glance, func() bool { return owner.write(0, 1) != nil }), "the owner still writes after a forced change of access")
}
