package credrotation

// PeriodMetadataName is the custom metadata of a published key that holds its period, such as "24h0m0s".
const PeriodMetadataName = "rotation_period"

// Value is the JSON that consumers read.
type Value struct {
	Username string `json:"username"`
	Password string `json:"password"`
}
