# After an upgrade, `volume show` gave the wrong remedy for an untagged owner

An independent tester (a model) found that an owner which had lost two connections was not marked as untagged. Its return was refused, but `volume show` did not say why.

The upgrade looked for the owner's own connection, and two lost ones share an entry that names neither. For a gateway's client it now goes by the identity.

The test is `TestAnUpgradeLetsOnlyATaggedOwnerReturn`. There is no known cost.
