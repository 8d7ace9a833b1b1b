package e2e

import "testing"

func TestAnUntaggedOwnerThatLostItsGatewayNeedsAnOperator(t *testing.T) {
	r := newRig(t)
	r.do("volume create v --size 1MiB")
	r.must(r.connectFrom(editor, 0, "v").Write(stamp("owner", 0), 0))
	r.do("lab kill g1")
	r.expectReadOnly(r.connectFrom(editor, 1, "v"), "a second program at the owner's address")
	r.do("lab start g1")
	r.must(r.Lab.WaitJoined(r.Context(), "gateways"))
	r.awaitShown("owner", "map[connected:false gateway:g1 identity:"+editor+"]")
	r.expectSaid("volume show v", "causeway volume release v --no-bar")

	r.do("volume release v --yes")
	r.expectReadOnly(r.connectFrom(colourist, 1, "v"), "the barred owner, at a new address")
	r.expectSaid("volume show v", "open v/TAG")
	r.expectBlock("v", stamp("owner", 0))
	r.do("volume readmit --yes v " + editor)
	r.must(r.connectFrom(colourist, 1, "v").Write(stamp("next", 0), 0))
}
