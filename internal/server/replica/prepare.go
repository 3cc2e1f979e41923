package replica

import (
	"context"
	"log/slog"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/server/reload"
)

// Prepare is a reload.PrepareFunc. It checks the files that Run loads whenever it opens the disk.
func Prepare(settings *config.Replica, logger *slog.Logger) (reload.RunFunc, error) {
	if _, err := loadReplica(settings, logger); err != nil {
		return nil, err
	}
	return func(ctx context.Context) error {
		reload.DeferStartup(ctx) // The replica waits for its issuer before it opens its disk and ports.
		return Run(ctx, settings, logger)
	}, nil
}
