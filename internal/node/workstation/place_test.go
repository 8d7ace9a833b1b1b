package workstation

import "testing"

func TestARelativeSocketPathIsAnotherPlaceInEachFolder(t *testing.T) {
	o := Options{Listen: "unix:v.sock"}
	t.Chdir(t.TempDir())
	first, restarted := o.place(), o.place()
	t.Chdir(t.TempDir())
	twin := o.place()
	if first != restarted || first == twin {
		t.Errorf("an attach has the place %v, its restart %v, and one in another folder %v", first, restarted, twin)
	}
}
