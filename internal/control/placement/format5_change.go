package placement

import "causeway/internal/cluster"

// partner5 returns the copy that a Degrade or Rejoin is about. Entries before format 6 did not have to name it.
func partner5(c *Change, u *Unit) cluster.NodeID { return u.Other(c.From) }
