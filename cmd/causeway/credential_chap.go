package main

import (
	"errors"
	"io/fs"

	"github.com/spf13/cobra"

	"causeway/internal/cluster"
	"causeway/internal/cluster/chap"
	"causeway/internal/cluster/config"
	"causeway/internal/cluster/pki"
)

func init() { registerUnder("credential", credentialCHAPCommand) }

// chapInfo is what an initiator needs for one-way and mutual CHAP.
type chapInfo struct {
	User         string `json:"user"`
	Secret       string `json:"secret"`
	TargetUser   string `json:"target_user"`
	TargetSecret string `json:"target_secret"`
	KeyFile      string `json:"key_file"`
}

func credentialCHAPCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "chap NAME",
		Short: "Show a workstation's CHAP secrets for iSCSI",
		Long: "Show a workstation's CHAP secrets for iSCSI. Access lists know it by NAME.\n" +
			"They stay the same until `causeway credential revoke NAME`. The first use makes the gateways' key.",
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			name := args[0]
			if err := pki.CheckName(name); err != nil {
				return err
			}
			key, err := a.chapKey()
			if err != nil {
				return err
			}
			if !a.hasIssued(name) {
				_ = a.recordIssued([]credentialInfo{{Name: name, Serial: chapSerial}}) // a read-only directory may still show secrets
			}
			last := a.lastRevoked(cmd.Context())(name, cluster.Credential{})
			info := chapInfo{User: chap.User(name, last), TargetUser: chap.TargetUser, KeyFile: config.CHAPKeyPath(a.dir)}
			info.Secret, info.TargetSecret = key.Secrets(info.User)
			return a.emit(info, func() {
				a.table("WHOSE\tUSER\tSECRET", func(row func(...any)) {
					row("initiator", info.User, info.Secret)
					row("target", info.TargetUser, info.TargetSecret)
				})
			})
		},
	}
}

// chapKey loads the cluster's key. It makes one only beside the authority, so that a mistyped --dir does not give useless secrets.
func (a *app) chapKey() (*chap.Key, error) {
	path := config.CHAPKeyPath(a.dir)
	key, err := chap.LoadKey(path)
	if !errors.Is(err, fs.ErrNotExist) {
		return key, err
	}
	if _, err := a.loadCA(); err != nil {
		return nil, err
	}
	key = chap.NewKey()
	if err := key.Save(path); err != nil {
		return nil, err
	}
	a.notef("Made the key %s. Back it up, copy it to each gateway, and name it there as chap_key under [iscsi].\n", path)
	return key, nil
}
