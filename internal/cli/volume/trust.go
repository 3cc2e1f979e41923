package volume

import "github.com/rivenmoor/heptad/internal/config"

// InstallTrust copies a read-only trust file to where a server can update it. A later member list of the
// same cluster at outputPath stays.
func InstallTrust(sourcePath, outputPath string) error {
	source, err := config.LoadTrust(sourcePath)
	if err != nil {
		return err
	}
	if stored, err := config.LoadTrust(outputPath); err == nil && stored.ClusterID == source.ClusterID {
		return config.UpdateTrust(outputPath, source)
	}
	return config.SaveTrust(outputPath, source)
}
