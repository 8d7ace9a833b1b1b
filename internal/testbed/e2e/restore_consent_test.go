package e2e

import (
	"os"
	"strings"
	"testing"

	"causeway/internal/cluster/config"
	"causeway/internal/control/admin"
)

func TestGivingServersUpInARestoreTakesAKeyThatNoOperatorHas(t *testing.T) {
	for _, holder := range []string{"authority", "leader"} {
		t.Run(holder, func(t *testing.T) {
			options := smallLab
			options.Managers, options.Servers, options.Racks = 1, 3, 3
			r, away := newRigWith(t, options), t.TempDir()+"/"
			r.do("managers backup " + away + "backup")
			r.do("lab stop all")
			r.do("lab wipe managers")
			r.do("managers restore " + away + "backup --settings " + r.node("m1").Settings)
			r.do("lab start m1,s1,s2")
			r.await("two servers' disks", func(s admin.Status) bool {
				return len(s.Waits) == 1 && strings.Contains(s.Waits[0].Reason, "2 servers")
			})

			const finish = "managers finish-restore --yes --gone s3"
			authority := config.CAPath(r.Lab.Dir())
			r.must(os.Rename(authority, authority+".away"))
			r.refused(finish, "--key")
			r.refused(finish+" --key "+config.CredentialPath(r.Lab.Dir(), "admin"), "--key")
			if holder == "leader" {
				r.do(finish + " --key " + config.CredentialPath(r.Lab.Dir(), "m1"))
				return
			}
			r.must(os.Rename(authority+".away", authority))
			r.do(finish)
		})
	}
}
