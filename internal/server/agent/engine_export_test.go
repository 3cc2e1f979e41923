package agent

import "net/http"

// The route material/NAME of a database mount answers with the material, so tests observe the shared mechanism alone.
func init() {
	engineRoutes[engineDatabase]["material"] = methodTable{http.MethodPut: func(c *call) error {
		c.parameters.takeInteger("known")
		if err := c.parameters.checkAllTaken(); err != nil {
			return err
		}
		secret, err := c.readEngineMaterial("material/"+c.path, c.path)
		if err != nil {
			return err
		}
		return c.sendData(map[string]string{"value": string(secret.Value)})
	}}
}
