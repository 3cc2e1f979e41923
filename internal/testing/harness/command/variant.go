package command

import (
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/rivenmoor/heptad/internal/testing/harness/workload"
)

// LoadWorkload reads the workload file at path, and applies a variant.
type LoadWorkload func(path string) (workload.Source, *workload.Workload, error)

// AddVariantFlags adds the flags that modify a workload. The result applies their values.
func AddVariantFlags(command *cobra.Command) LoadWorkload {
	var variant workload.Variant
	flags := command.Flags()
	seed := flags.Uint64("seed", 0, "replace the workload's seed")
	flags.Float64Var(&variant.RateScale, "rate-scale", 1, "multiply every phase's rate by this `factor`")
	flags.Float64Var(&variant.FleetScale, "fleet-scale", 1,
		"multiply a fleet's hosts, sessions, keys, namespaces, watchers and rates by this `factor`")
	flags.Float64Var(&variant.TimeScale, "time-scale", 1, "multiply the times of a fleet's phases and faults by this `factor`")
	flags.StringSliceVar(&variant.Phases, "phases", nil, "run only a fleet's phases with these `names`, and their faults")
	flags.BoolVar(&variant.OmitsGateways, "omit-gateways", false, "run a fleet without its gateways and their faults")
	return func(path string) (source workload.Source, definition *workload.Workload, err error) {
		if variant.RateScale == 0 || variant.FleetScale == 0 || variant.TimeScale == 0 {
			return source, nil, errors.New("--rate-scale, --fleet-scale and --time-scale must be positive")
		}
		source.Variant = variant
		if flags.Changed("seed") {
			source.Variant.Seed = seed
		}
		if source.Content, err = os.ReadFile(path); err != nil {
			return source, nil, err
		}
		if definition, err = source.BuildWorkload(); err != nil {
			return source, nil, fmt.Errorf("%s: %w", path, err)
		}
		return source, definition, nil
	}
}
