//go:build unix

package host

import (
	"fmt"
	"os"
	"os/user"
	"strconv"
)

type userID = uint32

// lookUpUsers returns root, this process's user, and those with the given names or numbers.
func lookUpUsers(names []string) ([]userID, error) {
	users := []userID{0, uint32(os.Geteuid())}
	for _, name := range names {
		number := name
		if known, err := user.Lookup(name); err == nil {
			number = known.Uid
		}
		id, err := strconv.ParseUint(number, 10, 32)
		if err != nil {
			return nil, fmt.Errorf("/etc/passwd has no user %q: give --allow-user the number from `id -u`", name)
		}
		users = append(users, uint32(id))
	}
	return users, nil
}
