package member

import (
	"context"

	"causeway/internal/cluster/wire"
)

// sendInventory returns once the managers have finished their restore. A new leader asks for it all again.
func (m *Member) sendInventory(ctx context.Context) error {
	inventory := m.cfg.Inventory()
	inventory.Join = m.cfg.Join
	inventory.Join.Written = nil // Holdings says the same
	whole := wire.Deflate(inventory)
	for sent := 0; sent < len(whole); {
		end := min(sent+wire.InventoryPartSize, len(whole))
		part := wire.InventoryPart{Boot: m.cfg.Join.Boot, Offset: sent, Data: whole[sent:end], Last: end == len(whole)}
		taken, err := askLeader[bool](ctx, m, wire.KindInventory, part, patientRetry)
		if err != nil {
			return err
		}
		sent = end
		if !taken {
			sent = 0
		}
	}
	return nil
}
