package node

import (
	"log/slog"

	"causeway/internal/cluster"
	"causeway/internal/cluster/config"
	"causeway/internal/storage/mount"
)

// CheckDisk refuses a manager or server whose data disk is not mounted, or is unfit for a new store. It changes nothing.
func CheckDisk(settings *config.Node) error {
	_, err := checkedDisk(settings)
	if err == nil && settings.Self.Role == cluster.Server {
		_, err = checkFileSystem(settings)
	}
	return err
}

// checkedDisk returns nil for a gateway, which stores nothing, and for a whole list of disks. Each of those has a note of its own.
func checkedDisk(settings *config.Node) (*mount.Guard, error) {
	if settings.Dir == "" {
		return nil, nil
	}
	guard, err := mount.New(settings.Self.Name, settings.Bay().In(settings.Path()), settings.Dir)
	if err == nil {
		err = guard.Check()
	}
	if err != nil {
		return nil, settings.Blame("dir", err)
	}
	return guard, nil
}

// guardDisk is CheckDisk for a start, which also notes where the disk is for the next one.
func guardDisk(settings *config.Node, log *slog.Logger) error {
	guard, err := checkedDisk(settings)
	if guard == nil {
		return err
	}
	if err := guard.Remember(); err != nil {
		log.Warn("cannot note where the data disk is mounted, so only /etc/fstab can stop a start without it", "error", err)
	}
	return nil
}
