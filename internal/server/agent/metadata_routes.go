package agent

import (
	"reflect"
	"strconv"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/wire"
)

func readMetadata(c *call) error {
	metadata, err := c.session.GetMetadata(c.ctx, c.key)
	if err != nil {
		return convertNotFound(err)
	}
	versions := make(map[string]versionState, len(metadata.Versions))
	for _, info := range metadata.Versions {
		versions[strconv.FormatUint(metadata.GetVaultVersion(info.Version), 10)] = buildVersionState(info)
	}
	currentVersion, oldestVersion := metadata.GetVaultVersion(metadata.CurrentVersion), metadata.GetVaultVersion(metadata.OldestVersion)
	if oldestVersion == 1 { // Vault reports 0 for a new key's version 1.
		oldestVersion = 0
	}
	return c.sendData(map[string]any{
		"cas_required": metadata.CASRequired, "max_versions": metadata.MaxVersions, "delete_version_after": metadata.DeleteVersionAfter.String(),
		"created_time": formatTime(metadata.CreatedAt), "updated_time": formatTime(metadata.UpdatedAt),
		"current_version": currentVersion, "oldest_version": oldestVersion, "custom_metadata": metadata.CustomMetadata, "versions": versions,
	})
}

// takeSettings returns the fields that key metadata and the mount's configuration have in common.
func (p *parameters) takeSettings() client.MetadataUpdate {
	update := client.MetadataUpdate{CASRequired: p.takeBoolean("cas_required"), DeleteVersionAfter: p.takeDuration("delete_version_after")}
	if maxVersions := p.takeInteger("max_versions"); maxVersions != nil {
		if *maxVersions < 0 || *maxVersions > wire.MaxVersionCount {
			p.rejectField("max_versions", "from 0 to "+strconv.Itoa(wire.MaxVersionCount))
		}
		update.MaxVersions = new(uint32(*maxVersions))
	}
	return update
}

// takeMetadataUpdate replaces the custom metadata for a write, and merges it for a patch.
func (p *parameters) takeMetadataUpdate(isPatch bool) client.MetadataUpdate {
	if !isPatch && p.fields["delete_version_after"].Kind() == 'n' { // Vault reads a null duration as absent.
		p.ignoreNames("delete_version_after")
	}
	update := p.takeSettings()
	update.ClearCustomMetadata = p.fields["custom_metadata"].Kind() == 'n'
	var entries jsonObject
	p.takeValue("custom_metadata", &entries, "an object of strings")
	if entries == nil {
		return update
	}
	update.ClearCustomMetadata, update.SetCustomMetadata = !isPatch, map[string]string{}
	for name, value := range entries {
		switch kind := value.Kind(); {
		case kind == '"' || kind == '0':
			update.SetCustomMetadata[name] = convertToText(value)
		case kind == 'n' && isPatch:
			update.RemoveCustomMetadata = append(update.RemoveCustomMetadata, name)
		default:
			p.rejectField("custom_metadata", "an object of strings")
		}
	}
	return update
}

func writeMetadata(c *call) error {
	update := c.parameters.takeMetadataUpdate(false)
	if c.parameters.err != nil {
		return c.parameters.err
	}
	if reflect.ValueOf(update).IsZero() { // Vault creates no key for an empty update.
		if err := c.session.CheckAdmission(c.ctx); err != nil {
			return err
		}
		return c.sendNoContent()
	}
	return c.commitAfterRead(client.NewUpdateMetadata(c.key, update))
}

func patchMetadata(c *call) error {
	update := c.parameters.takeMetadataUpdate(true)
	if c.parameters.err != nil {
		return c.parameters.err
	}
	err := c.repeatAfterConflict(func() error {
		// The condition keeps the update from creating a key that was purged after the read.
		condition, err := c.readExistenceCondition()
		if err == nil {
			_, err = c.session.Commit(c.ctx, condition, client.NewUpdateMetadata(c.key, update))
		}
		return err
	})
	if err != nil {
		return err
	}
	return c.sendNoContent()
}

func readConfig(c *call) error {
	if err := c.session.CheckAdmission(c.ctx); err != nil {
		return err
	}
	return c.sendData(map[string]any{"cas_required": false, "delete_version_after": "0s", "max_versions": 0})
}

// writeConfig accepts only the settings that are in force, since a company has none of its own.
func writeConfig(c *call) error {
	settings := c.parameters.takeSettings()
	if c.parameters.err != nil {
		return c.parameters.err
	}
	maxVersions := getOrZero(settings.MaxVersions)
	if getOrZero(settings.CASRequired) || getOrZero(settings.DeleteVersionAfter) != 0 || maxVersions != 0 && maxVersions != wire.DefaultMaxVersions {
		return newBadRequestError("mount-wide settings are not supported: set them per key, at %s/metadata/PATH", c.mount.path)
	}
	if err := c.session.CheckAdmission(c.ctx); err != nil {
		return err
	}
	return c.sendNoContent()
}
